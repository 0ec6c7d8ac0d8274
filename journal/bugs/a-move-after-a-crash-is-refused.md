# Data that was moved after a crash needed the operator's word

Status: fixed.
Cases: `test_a_log_that_was_moved_after_its_last_write_serves_unaided`

**Found by** an independent reading of the changed tests (model-run). In e85b66e a machine that was killed, copied to a new disk and started there served unaided. Two tests showed that, until they were made to type the command that the refusal prints.

**Cause.** A copy from after a crash had the same stamp as [one from before it](an-earlier-copy-passed-for-the-recorded-disk.md), which lacks confirmed writes. The same held after a stop on a read-only disk.

**Fix.** We had looked for a mark of the crash, and there is none. But a running machine can notice the *copy*. Whenever something has read `disk.json`, the folder and its record both go on to the next count. So a copy of a running folder is always behind, and one made after a crash is not. A snapshot reads no file, so they also go on every 0.5 s for the ledger and every 5 s for a node.

| Option (only the last was built) | |
|---|---|
| Record the log's end now and then | It does nothing for nodes' folders, and any copy from the last interval passes. |
| The copy's own times | It may be a copy of a copy, and no promise depends on a clock. |
| A lease on the stamp, which holds the reader until the count has gone on | It is exact, but a copy of a paused machine would wait 45 s for each folder. |
| **inotify, and a timer** | No reader waits. A paused machine counts as soon as it goes on. |

The files are rewritten in place, in room that they already have. A temporary file could vanish under a copying program, and would fail on a full disk.

**Limits.** A copy passes if the crash came in the instant after its stamp was read, or between its log and its stamp. So does a snapshot from the last interval. A power cut between the two syncs can leave the record ahead, and a move then needs a start at the old place.

**Cost.** A thread for each folder, and two small `fdatasync` calls in each interval.

**Tests.** The two tests of `tests/cluster/test_unmounted_ledger.py` are again as in e85b66e, and `test_a_log_that_was_copied_before_a_crash_is_not_served` is their counterpart. `test_copies_and_crashes.py` has snapshots and failing disks.
