# A rank without a predictive fit paid its whole error, and one that was never measured counted as 0

Status: fixed.
Cases: none

Both were found by independent testing of the round's fixes (model-run), and both came from those fixes.

**How it showed.**

- On 20,000 real trips as station x hour x weekday, `--rank 3,6,8` kept rank 3, whose true figure was 0.283. The release before kept rank 8, with 0.334.
- On pure noise, `--rank 2,256 --loss poisson-log --time-limit 8` exported rank 256 and called it the safest.

**Causes.** One property served as a cautious bound and as the measure of a rank.
A rank with an error of 0.019 competed with its estimate, and one with 0.021 with its estimate less all of that. The error grows with the rank, so low ranks won.
Where the time limit had left no estimate, the property was 0, which beat the -0.003 of rank 2.

**Fix.** Ranks are compared by their estimates, whether or not these are close enough to be shown (`Manifest.merit`). A rank without one is below every rank that has one.
The bound now only decides whether `stability` is given and what `no_predictive_fit` says. The command no longer calls the kept rank the safest.

**What was tried.** We fitted four ranks to each tensor, and had each rule choose within every pair of them. A cell has the mean loss of true figure against the better of the pair, and how many pairs lost over 0.02.

| Rule | 5,000 to 40,000 real trips, 90 pairs | Tables of 2,400 cells under nine losses, 144 pairs | `beta:0.2` on small tensors, 96 pairs |
|---|---|---|---|
| Without a figure, less the whole error (before) | 0.0027, 2 | 0.0133, 17 | 0.079, 18 |
| Every rank less its whole error | 0.0021, 1 | 0.0133, 17 | 0.078, 17 |
| Less half of the error beyond 0.02 | 0.0015, 0 | 0.0051, 9 | 0.081, 18 |
| **The estimates alone** | 0.0012, 0 | 0.0035, 7 | 0.077, 18 |

We first built the third, expecting that heavy tails need some caution. They gain nothing from it: there the truth is decided by cells that the tensor does not have, and the error does not see them either.
An error of paired differences was not built, since a low rank and a high one are often measured by different methods and share no folds.

**Tests.** `tests/simulation/test_rank_choice.py`. Until now every simulated rank had an exact, positive figure, so the simulator could see neither fault.
Its checker also requires now that a final version lacks a measure only once the limit and its grace have passed.

**Cost.** [A rank that fitted outliers was then kept](a-rank-that-fitted-outliers-was-kept.md). A measured rank that predicts badly now beats a smaller one that the limit left unmeasured; its figure shows that.
