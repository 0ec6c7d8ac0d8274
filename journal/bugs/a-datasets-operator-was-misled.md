# A change waited for ever, and a late machine passed for a second restore

Status: fixed. What remained has other entries. Damage to every copy has [its own entry](the-last-copies-were-deleted.md).

**Found by** independent testing (model-run), before datasets were released. No run broke D1 to D4.

| Case | What happened | Fix |
|---|---|---|
| After a restore, one machine starts later than the others | Its mark was taken for a new restore. `status` said that erasures made since were undone. It also ended `keep-files`, which could spoil a backup under way. | The record names the nodes that may still have the mark |
| A change is submitted behind a stalled one, such as an add whose client has given up | It stayed `queued`, so `--stall-timeout` never fired, and a schedule would hang | It is `stalled` after 3 s, as behind any other stalled job |
| Every copy of one file is damaged | The stall did not say which days were lost, so deleting the dataset was the only evident way on | It names the file's dates. Dropping that week is enough. |
| A drop within a week, on full disks | It failed for want of room, and did not say that a drop of whole weeks needs none | It gives that command. Dropping less by itself would break D1. |
| A drop of whole weeks on full disks, with a day of the latest file | It rewrote the notes to remove their sample of labels, and so failed. One late row was enough. | The sample is a file of its own, which the drop only lets go |

Their tests are `a_machine_that_starts_long_after_a_restore...`, `drop_a_lost_week_behind_a_stalled_add` and `drop_from_full_disks`, in the simulator.

## What was run

Machines were processes on three cores of one host, with etcd and three zones. Clients used the command. The nightly files had late and corrected rows.
DuckDB applied the confirmed changes to the files, and gave each version's rows. For each fit it gave the cells, the total, the riders, and the loss from the exported factors.

| Run | Outcome |
|---|---|
| 6 machines, growing to 8, for 4 minutes. Machines were killed singly, by zone and all at once, and were paused, emptied, put back with an old disk and drained. | All 54 changes and 45 fits agreed. After each change, every file was in two zones. None of 36 erased ids was in any file of the dataset, unpacked; three other ids were found in 30. |
| The same after the fixes, with another seed, and up to 7 machines | All 58 changes and 48 fits agreed, with the same findings on zones and erased ids. No unnamed file was left. |
| All copies but one of every file were cut, emptied or had bits flipped | Fits, `verify` and an add were right |
| A backup of running machines, with an add and an erasure between two of them; then a restore | The version of the ledger's backup came back whole |
| Disks with no free byte (tmpfs) | Adds, erasures and a drop within a week failed, and changed nothing. A drop of a whole week and `delete` freed room. |
| `resume --lose-history` on a host that had missed an erasure, three times | Once the dataset went on from the disks' later version. Twice the earlier one was still whole, and the rider came back. Each time, a note said to repeat erasures. |
| The same, on a host that had missed a deletion | The dataset came back without 8 of its 27 files, said so, and its fit stalled |
| From 3 machines to 9 under fits of 2.1 million rows | Shares were within 2% of each other 32 s later. No fit met a failure. |

## What remains

- A damaged copy that a fit gets round [is counted](a-damaged-copy-counts-until-it-is-read.md) and replaced only at the next audit, within two minutes.
- An add that is unfinished when its dataset is deleted counts as coming after that. So it begins a new dataset, which knows no earlier erasure. [The deletion now cancels it](erased-labels-stayed-in-lists-jobs-and-logs.md).
