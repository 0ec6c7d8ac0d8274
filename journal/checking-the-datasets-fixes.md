# Checking the fixes since `e85b66e`

## What testers found

All testers were models that had not written the code. Three tried `e85b66e` itself, and five the fixes, for 20 to 30 minutes each.

| Part | Finds | Regressions among them |
|---|---|---|
| `e85b66e`: the core, with a record of 72 jobs under 41 faults | 5 | |
| `e85b66e`: clients and connectors | 12 | |
| `e85b66e`: the operator's tools, also as another user than root | 6 | |
| Fixes to adds and readers | 4 | 4 |
| To drops, erasures and options, cited as `erasures-1` to `-9` | 9 | 6 |
| To copies, backups and disk records | 7 | 7 |
| To the leader, placing and sampled fits | 2 | 2 |
| To the analysts' figures | 6 | 3 |

No group of fixes came back clean, and most regressions were refusals of ordinary use. A last, short test of the mends of these 28 finds found three more regressions, which are open.
The first full run of the tests after the fixes had 47 failures, and the second had one. Many tests were written after their fix, and not all of those were run on the earlier source.

## Tests that changed

The testers also read every changed test. They judged these less strict, and the rest as strict.

| Test | Why | What became of it |
|---|---|---|
| The simulator's `links.py` | Heartbeats are repeated steadily six times, and the test on real sockets checked only the first | It checks all six |
| `checkers/records.py` | It excused a worse end on the product's own word | It asks whether the shard was on a running node |
| `test_unmounted_ledger.py` | A move after a crash needs the operator's word | [Open](bugs/a-move-after-a-crash-is-refused.md) |
| `test_dataset_columns.py`, `test_dataset_tensors.py`, `test_period.py`, `test_unknown.py` | Easier input, a lost control, a needless filter | Passed to those who mended the finds; not read again |
| `test_privacy.py`, `test_doubtful_changes.py`, `test_anomalies.py`, `test_where.py`, `upgrade/test_results.py` | They say `--public`, or have more riders | Kept, since [the rule](labels-that-many-use.md) is meant |
| `test_spilling.py` | Its job waits only if no other machine has room | Kept, as meant |

Three of the earlier finds' scripts no longer stage their case, and pass in adapted forms. `upkeep-12` now runs `keep-files`, and `answers-2a` says `--public station`; both were judged as strict. `upkeep-9a` first gives every node files, which was judged narrower.

## What the fixes cost

`881684d` in turns with `e85b66e`, on 32 vCPUs of an AMD EPYC that ran nothing else. Every total was exact. The mends of the testers' finds came later.

| Seconds | `e85b66e` | After |
|---|---|---|
| 3 billion raw taps: `benchmarks/raw_taps.py DIR weeks --seed 1` | 45.2, 40.2, 39.7 | 41.1, 40.1, 40.0 |
| Its load | 28.1, 23.4, 23.5 | 25.0, 24.5, 24.2 |
| Seven nightly adds with a key: the refresh of `benchmarks/refresh.py DIR --riders 4000000 --weeks 1 --key --nightly` | 14.2, 13.4, 13.6 | 14.2, 15.3, 14.6 |

By the medians the whole fit is unchanged, its load takes 4% longer, and a nightly add 7%.

## Leads

None of these has a script that repeats.

- `fits-19` overran its time limit in 5 of 7 runs on busy cores, against 3 of 7 at `e85b66e`.
- `cancel` of an add during its upload may leave the upload on record.
- `status` may not name a frozen disk on a machine without a ledger member.
- The backup script takes any `kept/` mark, also a restored one of an earlier `keep-files`.
- Files below a late mount are now removed, so undoing a mistaken mount may leave an old ledger without them.
- A warm start from a result that `e85b66e` left at the null model stayed there, in 1 of 3 runs.
- Under a time limit, sampled fits got less far than at `e85b66e`: 0.205 for 0.239, once, on busy cores.
- With `07` and `7` in one file and only `7` in the next, an add takes what a fit refuses.
- Iceberg, faults against S3, hung reads, a hung third disk, a zone that returns during a commit, and etcd above 3.4 were not tried by a tester.
- The request `SearchKeys` is not in the simulator.
- On a dataset with `day`, `time` and outages, `verify`, `anomalies` and warm starts of some results of `e85b66e` ask for `--dated-by`.
- Under `poisson-log`, `transform` gave an empty sample extreme weights beside large counts.
- `checkers/records.py` excuses a worse end after 15 s of real loss, without asking for the job's stall and note.
