# A restore of the only ledger host undid an erasure in silence

Status: fixed.
Cases: `silent_return_of_erased_riders`, `restored_ledger_keeps_files`

**Found by** independent testing of the fixes to backups and disk records (model-run). e85b66e did not have it.

**How it showed.** The only ledger host was restored, and two workers kept their disks. A dataset went from version 67 to version 1, from before an erasure, and `status` had no note. In the second case the backup's `keep-files` came back, and erasures stayed pending.

**Cause.** By [an earlier fix](one-restored-machine-reported-a-rollback.md), unrestored disks with any saved record showed that the ledger stood. A record of version 67 shows the opposite. A record remembers only its latest changes, so that one could not be linked to version 1 and taken up either.

**Fix.** No disk vouches if one has a later record than the ledger, or if every ledger host that has listed a disk was restored. The dataset then goes back and says so, as in e85b66e.

A ledger host without nodes leaves no mark at all. So a dataset also counts as restored once all nodes have listed their disks, and one has a later record that cannot be taken up.

**What was weighed.** Taking up a later record that cannot be linked would keep the adds. But the records of a history that was given up stay on the disks, and one of them would then replace newer changes.

**Limits, by reading.** For the same reason, the rule without marks serves only a dataset that has never gone back before. And while such records stay, restoring one worker reports a rollback.

**Tests.** The first two of `tests/simulation/test_partial_restores.py`. At first they passed without the fix, since the harness marked every disk as restored.

**Cost.** No further request.
