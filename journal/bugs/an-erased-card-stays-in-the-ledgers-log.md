# A card that a filter named stays in the ledger's log after its erasure

Status: open.
Cases: none

**Found by** independent testing of erasures (model-run). An add said `--where card!=C00007`, and that card was then erased. No value of the ledger had it any more, but `ledger.sqlite-wal` did, also after `cluster down`. etcd's log was not searched, and probably has it too.

**Cause.** Both ledgers keep replaced values in their logs until those are reused. Only labels that a command has named get there, and no rows.

**No fix was tried.** SQLite's log can be truncated, but that holds the write lock through a sync, which `sqlite_ledger.py` avoids. etcd has no such call. Sealing those labels with a key that lies in the dataset's files, and that an erasure replaces, would serve both.

**Test.** `tests/cluster/test_replaced_values.py` is expected to fail.
