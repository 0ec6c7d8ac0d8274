# A damaged key that was no longer text stopped every listing

Status: fixed.
Cases: `damaged_name --high`

**Found by** independent testing of the fix (model-run).

**How it showed.** The top bit of a letter in a dataset's key was flipped on a lone ledger host, and the operator chose to go on without that dataset. `dataset list` ended in a `UnicodeDecodeError`, and an add to another dataset failed too.

**Cause and fix.** Keys were decoded strictly. Such a byte is now replaced, so it counts as [any other damage to a name](a-dataset-with-a-damaged-key-keeps-its-name.md). That costs nothing.

**Test.** The first in `tests/cluster/test_after_ledger_damage.py`.
