# An export could fail beside the migration of its job

Status: fixed.

**Found** by a whole run of the tests, once: `test_machines_with_etcd[b34adea]` exported a job right after the upgrade, and met an `AssertionError`.

**The cause.** The export had read the job's record before the migration, and its inputs after it. Those then pointed to a file of lists, which the old record did not name. Nothing was lost, and a second export would have worked.

**The fix.** The export reads the record again. The migration writes the record before the inputs, so that one names the file.

**Test.** `test_export_beside_a_migration.py` gives the two readings in that order, and failed first.
