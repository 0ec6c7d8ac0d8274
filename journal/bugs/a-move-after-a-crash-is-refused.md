# Data that is moved after a crash needs the operator's word

Status: open.
Cases: `test_a_log_that_was_moved_after_its_last_write_serves_unaided`

**Found by** an independent reading of the changed tests (model-run). In e85b66e a machine that was killed, copied to a new disk and started there served unaided. Two tests showed that, until they were made to type the command that the refusal prints.

**Cause.** A copy from after a crash has the same stamp as [one from before it](an-earlier-copy-passed-for-the-recorded-disk.md), which lacks confirmed writes. The same holds after a stop on a read-only disk.

**What was weighed.** Frequent stamps only narrow the time in which a stale copy passes. The copy's own times do not tell, since it may be a copy of a copy. A record of each write would tell, at the cost of a second disk's sync for each.

**Meanwhile.** Nothing is lost. The refusal says that the folder is a copy from the last run, and when it is whole.

**Test.** That test, in `tests/cluster/test_unmounted_ledger.py`, asks again for the unaided move. It passes after a stop, and is expected to fail after a kill.
