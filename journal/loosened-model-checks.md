# The model's checks and promises that had been loosened

Each was tried again in its earlier form. Those on `predictive_fit`, `stability` and the audit of small groups have their own entries. Tests are in `tests/model/`.

## Tests

| What had been loosened | Outcome |
|---|---|
| A warm start's cap of 5 exchanges | **Restored,** on its earlier tensor. |
| "A warm start halves the exchanges" of a cold fit, and later of training alone on that tensor | **Not restored: both fail.** Warm takes 5, cold 5 after its search, and training alone 8. A cold fit's search leaves as little to do as an earlier result, so the saving is the search, as the manual says. The test on overlapping patterns stays. |
| "A stronger pull keeps a long period nearer to the center" was deleted | **Restored** with its factors, by another measure. The old one, `spread`, is 0.076, 0.072 and 0.072 at pulls of 0, 10 and 1,000: it is of the block's counts, which are noisy even at the center. The test now measures from the counts at the center. |
| The pull's low bound, from 2 to 3 | Right as it is: it asks for exactly the least pull, 2.5. |
| Faint patterns needed only a fit of 0.9 | **Tightened** to within 1% of what training reaches from the planted model. |
| The search's "goes on while it gains" patched its budget | **Added** on the default budget. The patched one stays, since its story needs five generations. |
| "Heading for rest" turned off the guessed refit | **Added** with the guess on. |
| A growing share's `passes < exchanges - 2` | **Restored.** On this tensor, built so that the share lacks a pattern, it takes 13 or 14 passes where whole ones take 4. So the test shows safety, and no saving. |
| The search on groups got 7 days in place of 3 | **Restored:** both run, each with its margin. |
| The time limit's tests ran no real search | **Added:** `test_time_limits.py` stops real trials. [The bug](bugs/a-pass-outlasts-the-time-limit.md). |
| Nothing compared the memory estimate with a peak | `tests/tensor/test_needs.py` holds it to nine recorded peaks. They are not measured again in CI, since that takes minutes and depends on the load. |
| CI runs only a few of the suite's cases, and no failing one | **Partly.** Known failures are now expected failures in `test_open_optima.py`. The whole suite is still run by hand, and `few busy, huber` still gets 4 steps. |
| One stability test is skipped on one core | Right as it is: it needs two searchers. |

## Documents

| What had been weakened | Outcome |
|---|---|
| The estimate below the peak was put in bold | **Mended.** [The bug](bugs/the-memory-estimate-is-under-for-beta.md). |
| "All planted components in 20 of 20 seeds" was deleted | **Restored** for the small planted tensor, as a test with cosines of 0.99. Not run again on the larger ones. |
| The 0.5% target for the worst seed was deleted | **Partly.** That test holds each seed to it. The manual's table shows 0.6 to 0.8% on three tensors, so it is not promised in general. |
| "Saved versions have 93 to 99.5% of the final fit" was deleted | Not measured again. `test_every_version_is_usable` holds 97% on the default grid. |
| "`tied` stops 0.5% short" was deleted | **Put back,** as the last measurement. On the small tensor it is not short. |
| The audit at rank 256 was deleted | Not run again, so not put back. |
| The suite's failures were listed in place of fixes | The manual now reports 366 of 366 right, which was not run again for this entry. `few busy, huber` is still left out of that. |
| The fastest group's pace is "taken to go on falling" | Not changed. It belongs with [the audit of small groups](bugs/small-groups-fail-the-audit.md). |
| Elastic averaging is largely absent by default | **Not mended, and not tried.** Only counts can be merged block by block; the other losses' steps are right only all together. It costs time and no answer, and the manual says so. |
| One node at a fifth of the speed makes a job 3.1 times as long | **Not mended, and not tried.** That node loads and refits its own block, so a cure has to move blocks by speed. It costs time and no answer. |

## With the hubs, the prior and the scores of ranks

A model that wrote none of [those](hubs.md) [three](log-link-prior.md) [changes](choosing-the-rank.md) read the tests that they replaced.

| Test | Change | Verdict |
|---|---|---|
| `test_extreme_weights.py` | Two expected failures pass. One runs 6 seeds, not 23, for time. | The grid's is stricter. The search's still has seed 7, which fails at 6a687fa; all 23 passed once. |
| `test_general_fits.py` | At rank 256 a log link needs a fit of 0.5, not 0.8. The gauge is compared less the prior's cost. | The first is weaker, as the prior is meant to stop memorising. The second is as strict. |
| `test_figure.py` | Two expected failures on recorded numbers went. | They were about a rule that small tables no longer use, and `test_ranking.py` fits such tables. |
| `test_stability.py`, `test_open_optima.py`, `test_huber_sizes.py`, and the interval in `test_figure.py` | Five expected failures became tests of a stated limit. | **None of the five was fixed.** The manual now states each. |
| `checkers/records.py` | P4 goes by the scores where every rank has one. | It follows the new rule, from the simulator's own numbers. |
