# Using the name of a dataset with a damaged key again stalls the cluster

Status: open.
Cases: `damaged_name`

**Found by** independent testing of the fix (model-run).

**How it shows.** After the operator has chosen to go on without such a dataset, an add under its name stalls with `the ledger has gone back`.

**Cause**, by reading. A listing goes by the name inside a record, and a read by the key, so two records have one name.

**No fix was built.** Leaving out a record whose key differs from its name was weighed. But a running member can list a damaged key for some seconds, and the leader would then take a whole ledger for one that has gone back. A read of the rightful key could tell the two apart.

**Test.** A strict expected failure in `tests/cluster/test_after_ledger_damage.py`.
