# With several ranks and a time limit, the first rank could leave the later ones no time

Status: fixed.
Cases: later_rank_starved.py

Found by independent testing of time limits (model-run). On 40,000 real trips under `poisson-log`, `--rank 2,8 --time-limit 8` gave rank 8 a fit of -0.035, and rank 2 was exported. Rank 8 alone reaches 0.14 in 4 s.

**Cause.** The search, the training and the fit afresh each worked out their time from the job's limit, and all searches came first. A later rank then had no trial, one round of refitting, and no time for its `predictive_fit`.

**Fix.** Under a limit, each rank in turn has an even share of the time left, and uses it as a job of that rank would use its limit (`epochs/time_shares.py`).

Real jobs on one core, as the fits of the ranks, with the kept one in bold:

| Trips, loss, ranks, limit | Before | Now |
|---|---|---|
| 40,000, `poisson-log`, 2 and 8, 8 s | **0.096**, -0.066 | -0.017, **0.138** |
| The same, another seed | **0.096**, -0.064 | 0.082, **0.150** |
| The same, 20 s | **0.100**, -0.020 | 0.098, **0.157** |
| 40,000, `negative-binomial`, 2, 4 and 8, 6 s | 0.094, **0.119**, 0.152 without a figure | 0.094, 0.119, **0.152** |
| The year, `poisson`, 4 to 32, 4 s | 0.191, 0.211, **0.222**, 0.173 | 0.191, 0.210, **0.215**, 0.223 |
| The same, 100 s | 0.191, 0.211, **0.227**, 0.241 | The same |

Independent testing of the fits (model-run) also found a rank kept wrongly under a limit, since its fit afresh had had no time. With shares, its two tensors keep the right rank at all 30 tries with limits of 0.6 s or more.
With less, where no rank is trained and the job ends as stopped, five of six kept the largest.

**What failed.** Sharing only the searches' time left rank 8 at -0.035. Sharing that and the training's, with all searches first, mended the fit but still exported rank 2, since rank 8's fit afresh began too late.
Returning to a stopped rank with the time left over was not built: a rank's final version could then no longer be final.

**Tests.** `tests/simulation/test_search_shares.py`, in virtual time. In `test_ranks.py`, the job in which one of two ranks converges had relied on the first taking nearly all of the limit. Its second rank is now slowed down instead.

**Cost.** A smaller rank that needs more than its share is stopped, even if the larger ones then leave time over. Under a limit, searches no longer run side by side, which they did from 32 cores on.
