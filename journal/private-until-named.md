# Labels are private until they are named

## The problem

The report and `strip` showed a mode if the last noun of its name was a time, a place or a kind, unless a list of words for people, or of patterns in its labels, objected.
[Four rounds of patches](bugs/ids-in-reports.md) had each met a new name. Independent testing (model-run) then found five more: `pass_day_id`, `uid_day`, `oyster_day`, `pan_date` and `id_week` each gave away all 3,000 cards.
Two expected failures asked for different answers from the same bytes: cards numbered under `origin`, and people's dates under `start_date`.

## The options

| Rule | Outcome |
|---|---|
| More words and patterns | It fails toward a leak at every name that the lists lack. Not tried again. |
| Hide everything until it is named | Safe, but the tutorial's report would be empty |
| Hours, weekdays and five whole names; the rest by `--public` | Chosen. A mistake hides too much, and the message says what to type. |

`client/results/privacy.py` is the rule. With `names.py` and `people.py` it has 200 lines, where the lists had 332.
The names travel in the job's notes, so no record of the ledger changed. A warm start inherits each with its column, so that `time:date` does not speak for a later `born:date`.

**What it gives up.** The labels of a public mode are no longer examined. Telephone numbers in a column called `line` (analyst-19), and one e-mail address among the stations (analyst-3), were hidden and are now shown.
Only a pattern can tell those, and the patterns also hid stops with long codes. pages-1 needs `--public start_station,end_station`, and is right with it.

## The period

`born:weekday` is a public mode, and leaves every day of birth in the result's `dates`. Hiding all such dates would take the period from the tutorial's report.
So they are shown if the column also gives hours and most dates follow each other; an unbroken run says only where it begins and ends. That is a guess, but the only one left, and it asks no name.
It still shows the span of a dense column such as `signed_up:hour`, with any stray dates in it.

## Components of a handful

Without its cards, a component that three staff made still says when and where those three work. `strip` now leaves it out.

| Choice | Why |
|---|---|
| Remove its columns, and number the rest anew | Zeros would keep the numbers, but give a warm start a dead component. Gaps in `c0`, `c1`, ... would break programs that pair them with `weights`. |
| Drop the comparison with the warm start too | The earlier factors hold the same pattern, also after the staff were left out of this week. So the origin records its `spread`. |
| Signed factors are judged by their squares | They had no such figure, and so no warning either |
| At most 20 riders, who make every component, are copied whole | The first version refused them. That stopped over 40 tests of small inputs, and such a fit has no crowd to keep. |

| Input | Left out |
|---|---|
| 400 cards, and a depot of 1, 3 or 8 staff | The depot's component alone |
| The same with 12 or 30 staff | None |
| 5,000 generated riders: `poisson` at ranks 10 and 32, `gaussian` at 10, `poisson-log` at 5 | None |
| Bay Area bike trips, rank 10: half a year with `--public start_station,subscription_type` | None |
| Their whole year, with no mode named | 7 components, with 48% of the trips |
| The Hangzhou metro, rank 8, with `day` and `slot` not named | 2 components, with 25% |

The last two are the price of not guessing: a private mode of 70 stations looks like one of 70 drivers. Judging only the longest private mode would spare the bikes, and miss 303 cards beside 400 validators.

## Lists to leave out

A warm start's list replaced the earlier one, so erasing card B brought back card A. Their hashes are now merged. An empty file used to lift the list; a week without erasures would have done that by accident, so now only a fresh fit does.
A stripped result has no hashes, since ids can be guessed from them. It needs the whole list again, and nothing can check that it is whole, so the result notes that.

## A second reading

By a model that did not write the change. The adapted pages-1 differs only by `--public` on its first fit. That weakens nothing, and also tests that a warm start inherits the names.

Is there a rule without patterns for analyst-3 and analyst-19? We found none that is worth its price.

| Rule | Outcome |
|---|---|
| Any that looks at counts and not at spelling | analyst-19's telephone numbers are an ordinary week's 30 stops, renamed one for one. It must treat both alike. |
| Take `line` from the public names | Passes that script, and the same numbers under `stop` are still shown |
| Hide a label with under ten counts | Hides analyst-3's address, which has one row, but not one with ten. It also hides 15% of the stations in a week of the bike trips, and a stripped factor would lack their rows. |
| Hide a mode that has a label with one count | Hides the stations in 44 of those 52 weeks |

**Log links.** Three staff with 900 night taps at a depot, beside 400 cards, got a component under `poisson` and `gaussian`, which `strip` left out. Under `poisson-log` and `bernoulli-logit`, in fits of 8 s, it left none out, and the depot's row remained.

Under these losses components multiply, so no one of them is the staff's. At rank 5, three staff had 61% and 60% of two components under `poisson-log`. Under `bernoulli-logit` they had 42% of one, which passed as 16 equal cards, and whose largest station was the depot.
A lower threshold would mend nothing, since the components that are left mean something else without the others. So `strip` now refuses such a result if it has riders, until `--all-components`.
`--public card --omit-mode card` would have needed no new option, but the copy records that name, and its warm starts would show the cards.

## Since then

A name is no longer enough: [it shows only the labels that ten riders use](labels-that-many-use.md). The exception for 20 riders [is gone](bugs/strip-judged-patterns-by-other-riders.md).

## Cases that the manual leaves out

- A filter on a column with a public name is shown if about a dozen riders use each of its labels. For a dataset's own filter, one add must have had that many. The period's own dates are shown if their column also gives a mode of hours, most are consecutive, and the fit found riders with more than one time in it.
- A component is judged by the riders who made its pattern, even if they were erased since, or `--fix` has held it still. If their rows were never exported, it needs the spread of 36 equal riders.
- `strip` leaves out a component if fewer than ten riders have over half of it, with at least 5% each, or if it is as concentrated as fewer than ten equal riders. A copy that lacks a component, or the mode of its dates, has no totals.
