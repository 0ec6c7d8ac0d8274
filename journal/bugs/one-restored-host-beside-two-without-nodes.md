# Restoring one ledger host beside two without nodes reports a rollback

Status: open. It has no test yet, and no fix has been tried.

Found by independent testing of the later fixes (model-run). Two of three ledger hosts run `--nodes 0`, and only the third is restored. `status` says that the dataset has gone back, though it has not. `e85b66e` does the same.

**Cause.** `_is_vouched_for` in `protocol/jobs/backups.py` does not count hosts without nodes.
