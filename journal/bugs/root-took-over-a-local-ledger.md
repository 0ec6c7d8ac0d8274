# A command by root left a local ledger that its owner could not open

Status: fixed.
Cases: a later find

**Found by** independent testing of the fix for a paused writer (model-run).

**How it showed.** Root's `submit` met a node that was paused within a write, and so made the ledger's next generation. The new file was root's, with mode 600, and the owner's cluster never worked again.

**Cause.** SQLite gives the files that it makes the database's owner. The seal, the copy and its checkpoint lock were made without that care.

**Fix.** Each is made as a draft with the ledger's owner and mode, and then linked, so no crash leaves one of root's in place.

**Test.** `tests/cluster/test_paused_writer.py`: `what_root_makes...`.
