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

## Between `fe49e0b7` and `94699a4e`

These were the known bugs K59 and K68. A model that had changed none of them looked at each.

| Test | Did the product get worse? | Now |
|---|---|---|
| `test_open_optima.py`: 1,250 exchanges for 400 | No. Over 16 seeds of its weak patterns, `fe49e0b7` takes a median of 176 and at most 408, and today's code 176.5 and 429, to the same fits. | **Restored** |
| `test_open_fits.py`: 1,250 | No. It was an expected failure, and passed any fit that was stopped at 400. | It demands "converged" and the audit of every seed, so it stays. |
| `test_suite.py`: 800, and a median of 400 | `beta` was an expected failure. `bernoulli-odds` had one seed, and now five, which take 212 to 368 with their [confirmation](confirming-a-rest.md). | It stays. |
| `test_log_link_prior.py`: 1,200 and 300 for 800 and 200 | It is slower on purpose, by the same confirmation, which ended a false "converged". The two fits that need it first rest after 119 and 174 passes, and end after 718 and 229 exchanges. | It stays. The old limits hold for the first rest. |
| `test_held_out.py`: any interval that holds the truth | No. The old assertions passed when no figure was given, which was whenever the error was over 0.02. A narrower interval that holds the truth implies them. | The widths are **bounded** too, at 0.1 and 0.15. They are 0.03 to 0.11. |
| `test_figures_against_truth.py` | The same for its near-certain boxes, whose intervals are up to 0.43 wide. The other cases still hold the middle to 0.02. | The case of ranks 3 and 24 is **restored**. |
| `test_upgrading.py`: an old fit may end above its earlier loss | Yes, for an unfinished fit of the first releases. Its versions have no objective, or another sample of zeros, so nothing can be compared with them, and it begins again. Rescoring them was deleted with the old path. | **Not restored.** The changelog says to let such a fit finish before the upgrade. |
| The audit's floor of a tenth of the mean gain | No. Without it the ratio divides by gains near zero: one of 24 fits failed, and four did after 800 more passes. | It stays, and is part of the definition in docs/convergence.md. |
