# During a rollback's stall, `status` advised deleting a dataset that could be recovered

Status: fixed.

**Found by** independent testing of the ledger (model-run).

**How it showed.** The old ledger named files that a later change had replaced. `status` said "bring their machines back, or delete it", though the later version was whole on the disks. It also offered to delete datasets that only the newest log knew.

**Cause.** Those notes took the ledger at its word, while it was known to be behind.

**Fix.** Until the stall ends, the first note points to the ledger. Unknown jobs and datasets are neither listed nor deleted.

**Tests.** `test_a_change_that_the_ledger_lost_stays_on_the_disks_until_the_operators_word` and the next one in `tests/simulation/test_operators_steps.py`.
