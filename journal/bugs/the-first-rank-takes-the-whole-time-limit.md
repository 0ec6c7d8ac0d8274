# With several ranks and a time limit, the first rank can leave the later ones no time

Status: open.
Cases: later_rank_starved.py

Found by independent testing of time limits (model-run). On 40,000 real trips under `poisson-log`, `--rank 2,8 --time-limit 8` gave rank 8 a fit of -0.035, and rank 2 was exported. Rank 8 alone reaches 0.14 in 4 s. The job does say that it has not converged.

**Cause.** Each rank's search may run to three quarters of the job's limit, and each rank's training to its end. A later rank then has no trial, and one round of refitting.

**Tried,** twice each, on one core:

| An even share of the time left for | Rank 2 | Rank 8 |
|---|---|---|
| Each search | -0.013, 0.096 | -0.035, -0.035 |
| Each search and each training | 0.092, 0.093 | 0.140, 0.142 |

The first is not enough. The second mends the fit, though rank 2 was still exported, since rank 8 had no predictive fit. It was not kept, because it also stops a first rank that would have converged in more than its share, and `tests/simulation/test_ranks.py` has a job that is expected to let its first rank converge.
Left to try: keep back only what the later ranks' trials and refits need, or return to a stopped rank with the time that is left over.

**Test.** `tests/simulation/test_search_shares.py`, in virtual time, is expected to fail. It covers the search's share, and not the training's.
