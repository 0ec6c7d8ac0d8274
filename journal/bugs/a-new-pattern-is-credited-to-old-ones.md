# `changes` credits a new pattern's counts to the earlier components

Status: fixed by [free components](../new-patterns.md), as far as a pattern stands out from chance and from an ordinary period's drift. The withholding that is told below has been deleted. Cases: none; from the project's records.

**Found by** the work on [changes between weeks](../changes-between-weeks.md). 6,000 night taps of new cards raise one earlier component's `after` from 13,163 to 17,396, though none of its cards has changed.

**Cause.** All taps are divided among the earlier patterns, and a new one has no column.

**What was tried.** `experiments/new_patterns.py` sets apart the cards for which the earlier patterns are worse than the margins, by some nats a tap. These are the shares of the taps that it sets apart:

| Nats | 0.5 | 1 | 1.5 |
|---|---|---|---|
| Real weeks of bike trips: the median, and the worst | 0.5%, 53% | 0.2%, 20% | 0.2%, 4.6% |
| A new pattern of new cards at night | 100% | 100% | 100% |
| At noon | 100% | 95% | 0% |
| In the morning peak | 6% | 0% | 0% |
| A new pattern of old cards, at best | 17% | 8% | 5% |

A limit that finds the noon pattern takes up to a fifth of a real week from the components, and none finds a new habit of old cards. So it was not adopted.
A fix probably has to fit a free component beside the fixed ones in both periods, and the earlier input is not at hand.

**The report is fixed.** It was wrong to look for the new pattern among the cards. A Poisson fit matches every label's total, so the new pattern shows as labels with more than the earlier patterns explain,
and the client has those. `results/misfit.py` adds up that excess in each mode. The page says how many counts fit no earlier pattern, and gives no figure for a component whose change twice as many could have made.

For twelve planted patterns (1,500 and 6,000 taps; at night, in the peak and at noon; of new cards and of old) no component's rise was listed. Eleven had moved one, and their excess was 96 to 99% of the truth.
Of 24 real weeks of bike trips, three had a component that could not be told, all in or after weeks with holidays or storms.

Independent testing of that fix (model-run) found two gaps.

- A new line whose stops were in a hidden mode was given as an old pattern's +14%. Hidden modes now count too, since a sum names nobody. They may be drivers or vehicles, which take turns in any week, so such a mode is passed over if other labels have lost half as much. Taking the losses off the gains left a false remainder in a week that had grown.
- After Labor Day the commuters' pattern was given -12%, though commuting rose by a fifth: counts that fit no pattern pull their bikes' other trips along. They had been allowed to explain only a rise, and now explain a fall of their own size too: 752 stood against a fall of 402. That bound rests on this one case; twice the size withheld a true fall of two thirds in tests/client/test_report.py. More falls now cannot be told.

## `result.json` is fixed

The page withheld such figures while `changes` gave them to programs. `results/changes.py` now decides once, at the export, and `after` is null where it cannot be told. The page only reads that.
An earlier release's result is judged when it is opened or stripped; its own file stays as it is. Leaving the entry out was rejected: a program that goes by position would take another component's figure in silence.
Which modes may take turns no longer depends on `--show-mode` and `--hide-mode`. Beside a cut day, only the four largest changes had been checked; now all are.

Only a change that mattered had been doubted. But after Labor Day the commuters' pattern, which had no Monday, was given 4,528 to 4,565, while the new fit gave it 5,718.
So a small change is withheld too if the fit kept the pattern, gives it a change that matters, and the unexplained counts could be the difference.
Trusting the weights of redrawn components too withheld more figures that were right, since a search merges and splits components.

**Cost.** In 50 pairs of real weeks and 11 of months, counted without the nodes' new calendar, 42 of 244 figures are null; five of them by the new rule. With that calendar, the months' 13 become 7.
It also withholds right figures beside a large new pattern: 7 of 16 after `--change new-fare` in `lines`, and one of three in four of nine planted cases. Two ordinary generated weeks lost none.

**Still open.** A new pattern that adds under a quarter to every label, or under five deviations, is not noticed, as 300 planted taps in the peak were not.
A figure that is given beside unexplained counts has the right direction, but may include up to twice as many.

**Tests.** tests/client/test_doubtful_changes.py; and in tests/cli/test_what_changed.py `a_new_patterns_taps_are_not_credited...`, and `a_new_pattern_that_is_spread_thinly...`, which is expected to fail.
