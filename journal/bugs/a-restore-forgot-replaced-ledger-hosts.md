# After a restore, clients with an earlier cluster file never learned of a replaced host

Status: fixed.

**Found by** independent testing (model-run). Two ledger hosts of three were replaced, and a backup from before was restored and resumed. A client with the first cluster file then failed after 30 s, and was advised to resume a ledger that served.

**Cause.** The machines kept the replacements in their cluster files, but the ledger's list had gone back, and clients look only there.

**Fix.** A ledger host writes its list into a ledger that has only its beginning. Other machines do not: one stray file could otherwise stop former hosts that were restored on purpose.

**Test.** `tests/cluster/test_ledger_replacement.py`.
