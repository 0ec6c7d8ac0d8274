# Ended jobs swamped the ledger

Status: fixed.
Cases: design-3

**Found by** a review of the design (model-run).

**How it showed.** With 400 ended jobs of 0.5 MB each, etcd peaked at 6 to 7 GB, and `status` took 10 to 14 s.

**Cause.** The leader read every record every 5 s, 1,024 at a time, and so did `status` and the dashboard. The audit also called every node and read the ledger for each job, every 2 minutes.

**Fix.** A reader of all jobs lists the keys' revisions, and fetches only what has changed. Its first reading takes 16 values a page. `status` asks the leader which jobs have not ended. The audit asks each node once, for a checksum of each job's file names, and looks at an ended job only if their sum has changed. A copy that is replaced and lost again would give the same sum, so a job is looked at once more after each repair.

**Test.** `ended_jobs_are_neither_read_nor_asked_about_one_by_one` and `a_copy_of_an_ended_job_that_vanishes_again_and_again_is_replaced` in `tests/simulation/test_leader_duties.py`.

**Result.** In the same case on a loaded machine, `status` took 1 s, and the leader did not change. etcd still peaked at 1.8 GB. That grew with the submissions, by 4.5 MB a job, so it is probably the writes that etcd keeps in its log.

**What stays.** `jobs` and a new leader read every record once. When a node comes or goes, every job's files are counted.

## The fix caused a bug, which was mended

Independent testing of this fix (model-run) made one folder of one job unlistable. The node's answer to the audit then failed as a whole, and a missing answer added nothing to the sums, which so never changed. Another job's lost files were not back after 250 s.

Now a folder that cannot be listed counts as lost, and the rest is answered. If a live node gives no answer at all, every job is looked at in that audit, at the old cost in requests. Test: `what_a_node_cannot_list_hides_no_loss` in `tests/simulation/test_replacing_machines.py`.

## etcd's memory

The case allows etcd 2 GB, and it still peaked at 1.8 to 2.04 GB. etcd keeps its last 5,000 entries in memory, whatever their size, and 3.4 has no setting for fewer. Go then lets the heap grow to twice what is live. etcd now runs with `GOGC=25`, unless the operator sets that variable.

| `GOGC` | Anonymous memory after 400 writes of 0.5 MB | etcd's CPU time |
|---|---|---|
| 100 | 431 MB | 19.4 s |
| 50 | 330 MB | 19.2 s |
| 25 | 280 MB | 19.1 s |

The case then peaked at 1.35 GB. Those are single runs on a loaded machine. The cost in CPU time with many small writes was not measured. **Test.** `tests/cluster/test_etcd_memory.py`, which times nothing.

A later run, beside four other cases on four cores, peaked at 2.2 GB with etcd 3.4.23, which is over the case's limit. `status` took 3 s at most, and the leader did not change.

The cause was that every write of a record repeated its list, and a job that runs writes its record about a hundred times. Long lists of `--leave-out` and `--unknown` now have a key of their own, which is written once and erased with the job
(`protocol/core/long_lists.py`). The case then peaked at 0.51 GB, in one run. A client that dies between the two writes leaves that key behind, [which the leader now erases](erased-labels-stayed-in-lists-jobs-and-logs.md). **Test.** `test_long_lists_are_written_once_and_erased_with_their_job`.
