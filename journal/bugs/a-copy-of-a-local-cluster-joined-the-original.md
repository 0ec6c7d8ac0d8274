# A copy of a running local cluster joined the original

Status: fixed. Cases: operator-5a, operator-5b.

Found by independent testing of the operator's tools (model-run). The copy's nodes followed the lease in their ledger to the original's leader. A backup deleted its own files, or the original stored a job in the copy.

**Cause.** The copy had the same secret, and live addresses.

**Fix.** A local cluster's key is derived from the secret and from the device and inode of its ledger. Only those who share the ledger can talk. A moved or restored cluster starts as before, and the dashboard's token still comes from the secret.

**Not taken.** A new secret at `cluster up` would leave a client of the unstarted copy talking to the original. The folder's path is the same for a backup that is put where a running cluster was.

**Test.** `tests/cluster/test_backups.py`: `a_copy_of_a_local_cluster...`.

**Cost.** A client must connect again after the folder has been replaced by a copy.
