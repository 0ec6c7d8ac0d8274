# Hubs in two modes hid patterns

Status: fixed.

**Found by** independent testing (model-run). Five patterns in 900 x 33 x 18 lay beside a station and an hour that each had about 60 times their counts.
At rank 7 the fit said "converged" at 0.9800, as at 6a687fa. The planted model has 0.9842, and so a fifth less deviance. Rank 12 reached 0.9803.
`predictive_interval` was 0.964 to 0.969, where a second draw gave 0.978.

**Cause,** from reading the code. [Hubs](../hubs.md) must hold 90% of one mode's counts. Here each holds half, so neither is one, and a trial can leave out only one mode's.

**Fix.** Hubs are found among the entries instead of in one mode's margins (`hubs_of` in `solvers/drowning.py`). The label that stands out most is taken away, again and again, and the hubs end at the widest gap once 90% have gone.
Margins cannot do that: a station with 300 times the patterns' counts spreads enough over the hours to hide an hour with 20 times.

Each cell is the deviance over the planted model's, for the worse of two seeds. The optimum has about 0.96.

| Hubs, in times the patterns' counts | Before | Peeled | And the rows' floor follows them | And the rule below |
|---|---|---|---|---|
| A station and an hour, 60 each | 1.62 | 0.96 | | |
| The same on a 2x2 grid | 1.40 | 0.96 | | |
| 300 and 20 | 1.00 | 0.97 | 0.96 | |
| Two in each mode | 1.24 | 0.98 | 0.97 | |
| One in each of three modes | 1.25 | 1.01 | 1.00 | |
| A station and a card | 1.57 | 0.95 | | |
| A station, an hour and a card | 1.29 | 0.96 | | |
| 600 each | 2.11 | 1.14 | 0.96 | `stopped` |
| 10,000 each | 2.20 | 2.03 | 2.03 | `stopped` |

A card with half of all counts was no giant, for the same reason. It now is one if it outweighs what the hubs leave, and gets a component too.

On another shape (1,500 x 60 x 24, new seeds), fits with 800 and 1,300 times each still came to rest at up to 1.49. So a fit ends as `stopped` where hubs of two modes leave under 0.12% of the counts, and those are more than noise.
Some right fits are then called `stopped` too. A giant card beside a hub, on a grid that splits the slices, was 0.8% short and still gaining when the test's 60 exchanges ended.

The first form of that rule called ordinary small tables `stopped`: peeling used up a short mode, and its tail passed for the rest. It flagged 56 of 360 tables with uneven patterns.
With hubs limited to half of a mode's labels it flagged 16, and 6 once the smallest hub must be 200 times the rest. Those have patterns of about one label a mode.

**Steep patterns.** Independent testing (model-run) then drew tables of five shapes from Dirichlet, Zipf and log-normal columns, with 100,000 to a billion counts a pattern. The rule flagged 118 of 2,880.
In most the rest was a few stray counts. In the others it was the tail of the giants' own patterns. No single measure told these from real hubs:

| Measure | Steep patterns, at most | Real hubs, at least |
|---|---|---|
| The rest's entries for each of its labels | 9.3 | 2.0 |
| The hubs' median entry over the rest's mean one | 250,000 | 3.6 |
| The hubs' effective number of cells | 118 | 7 |

So the rest must have 128 entries, and must not be a tail: one whose largest entry exceeds the hubs' median one, while that is under a tenth of their mean.
With new seeds **1 of 4,320** is still flagged, at two billion counts in 57,600 cells. Of 720 further tables that were fitted, all converge, as at 6a687fa. One ends 0.7% lower, in a local optimum that 6a687fa finds with other seeds; no other is 0.3% lower.
No table of three or four modes of the bike trips or the Hangzhou metro was flagged before either. With their counts cubed two were, and now none is.
The price is 3 of 43 tables with real hubs, all 60 x 12 x 8 with very uneven hubs, which now say "converged". Their fits are within 0.02% of the planted model's, though with up to 74 times its deviance.

In 20 of the 720, giants and hubs left no entry at all. The search beside them then ran on nothing, and NumPy warned. It is now skipped.

**Tests.** tests/model/test_hubs_in_two_modes.py.
