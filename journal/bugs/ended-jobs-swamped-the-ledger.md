# Ended jobs swamped the ledger

Status: open in part.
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

## What is left

The case allows etcd 2 GB. It peaked at 1.8 GB in one run after the fix and at 2.04 GB in a later one, so the case still shows at times; before, it was 6 to 7 GB. The peak grows with the submissions, and not with idle time. Probably it is etcd's log in memory, which keeps 5,000 entries of any size; that was not confirmed. There is no test of it, since the case takes three minutes and is a measurement.
