# Using the name of a dataset with a damaged key again stalled the cluster

Status: fixed.
Cases: `damaged_name`

**Found by** independent testing of the fix (model-run).

**How it showed.** After the operator had chosen to go on without such a dataset, an add under its name stalled with `the ledger has gone back`.

**Cause.** A listing went by the name inside a record, and a read by the key, so two records had one name.

**Fix.** A job or a dataset counts only under its own key. If a listing meets it under another, its own key is read, since another member may be sound. A leader that knew the record ends without reporting a rollback, and the next one goes on without it. Its files stay until the operator deletes them.

**Tests.** Those of a damaged key in `tests/cluster/test_after_ledger_damage.py` and `tests/simulation/test_operators_steps.py`.
