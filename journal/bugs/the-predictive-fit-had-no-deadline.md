# The predictive fit of a model's own rows had no deadline

Status: fixed.

**Found by** independent testing of [the fix for `huber` with unknown cells](huber-drifts-with-unknown-cells.md) (model-run).

**How it showed.** On 584,474 nonzeros at rank 5, `--time-limit 10` took 43 s, and the last 10 were `stalled`. At rank 16 it outlasted `--stall-timeout 60`, and gave no result. e85b66e took 14 and 20 s.

**Cause.** Only a fit afresh heeded the limit. The other method refits a sample of slices by the job's own steps, which had become dearer. In a profile, four fifths of its time went to a second, larger sample.

**Fix.** 1.5 s after the rank's time, a node drops the estimate under way. It answers with the one before, or else with one from an eighth of the sample. The leader gives the figure up 3 s after the limit or the version's score, whichever is later. The two cases take 14.0 and 13.6 s.

That alone left a job with a limit of 200 s `stalled` for 85 s, on busy cores. So the measure is also hurried after 15 s, with or without a limit, and later beside a job with priority. With a limit of 75 s on busy cores, the job then never stalled, and had a figure.

| Other ways, not built | Why not |
|---|---|
| Only give up, on the leader | Every fit with a slow measure would lose its figure. |
| Use a refit that was cut short | What it had yet to gain would pass for optimism. |

**Cost.** A hurried figure is rougher, and so more often null. Whether it is hurried depends on the machines' load. `poisson-log` on the same tensor gave 0.928 (0.918 to 0.937), where e85b66e gave 0.934 (0.930 to 0.938), in one run each.

**Tests.** `tests/simulation/test_own_rows_deadline.py`, and the last of `tests/model/test_score_costs.py`.
