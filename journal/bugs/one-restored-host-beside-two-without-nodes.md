# Restoring one ledger host beside two without nodes reported a rollback

Status: fixed.
Cases: a later find

**Found by** independent testing of the later fixes (model-run). Two of three ledger hosts run `--nodes 0`, and only the third is restored. `status` said that the dataset had gone back, though it had not. `e85b66e` does the same.

**Cause.** The leader knows ledger hosts only by their nodes. If all of those had a restore's mark, `_is_vouched_for` took the ledger for restored, whatever the workers' disks showed.

**Fix.** The workers now vouch for the ledger in that case too, unless it shows a sign of being a backup's: a disk has a later record or the files of a later claim, or `keep-files` is still in force. Telling the leader the number of hosts would not have said whether the others were restored.

**Limit.** If every node's disk was restored, none can vouch, and the note appears. It is then true unless the dataset has not changed since the backup.

**Tests.** `test_a_restored_host_beside_hosts_without_nodes_takes_nothing_back`, and the two after it in `tests/simulation/test_partial_restores.py`, which must still get the note.
