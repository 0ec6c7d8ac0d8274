# After a local cluster was restored, an open client worked on the ledger that had been moved aside

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A notebook's `submit` returned an id that the cluster never had, and its `delete` deleted nothing. A dashboard showed the old jobs for good.

**Cause.** The connection to SQLite follows the file, not the path. Nodes had got a check of their folder, and the ledger had not.

**Fix.** Each operation first checks that the path has not come to lead to another file. If it has, the ledger is unavailable, and the message says to connect again. The client does not do so by itself, since its key belongs to the former ledger, and it may remember jobs that the restore undid.

**Test.** `tests/cluster/test_ledger_seats.py`: `a_local_ledger_that_another_has_replaced...`.

**Cost.** One `stat` for each operation, not timed.
