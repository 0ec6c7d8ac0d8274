# Converted factors had shifted or misnamed rows, and copies of a result lost their files

Status: fixed.

**Found by** independent testing (model-run) at `6a687fa`.

| How it showed | Cause | Fix |
|---|---|---|
| `to_ktensor` made 5 × 4 × 3 of a 4 × 3 × 2 `sptensor` that counts from 1 | `first_index` recorded the reader's lower bound of 0, and not what it had found | The export records the declared range. For stored results, the labels tell. |
| `labels()` beside `to_ktensor()` named the wrong stations | One had the files' order, and the other was sorted | `labels`, `matrix` and `factor` are sorted too. `verify` asks for the stored order. |
| A result from joblib or `deepcopy` pointed at deleted files | The temporary folder ended with the first object | Copies share its holder, and a pickle carries the files |

Leaving `to_ktensor` unsorted would have cost nothing, but programs rely on its documented order, and would have gone wrong in silence.

**Cost.** Seconds for 4 million riders at rank 32 on 3 shared cores, in three alternating runs. The order is found once for each open result, and `parts` is unsorted as before.

| Labels | `labels` before, after | `matrix` before, after | `factor` before, after |
|---|---|---|---|
| Integers | 0.05–0.34, 0.57–0.61 | 0.55–0.57, 1.02–1.08 | 0.39–0.40, 1.03–1.07 |
| Text | 0.09–0.10, 3.3–3.5 | 0.53–0.56, 3.6–4.2 | 0.42–0.43, 3.8–4.1 |

**Tests.** `tests/cli/test_conversions.py` and `tests/cli/test_copied_results.py`.
