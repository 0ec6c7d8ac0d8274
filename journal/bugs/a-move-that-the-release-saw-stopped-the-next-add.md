# A move that e85b66e had seen stopped the first add after the upgrade

Status: fixed.
Cases: none

**Found by** independent testing of the upgrade (model-run).

**How it showed.** Under e85b66e a keyed file moved to `archive/`, and was later deleted. The next add asked for it.

**Cause.** In format 3 a moved file kept its place. Its new path counted as a rise, and a risen file must be named.

**Fix.** Only a rise that this add brings is refused. A file that rose earlier is read again if it is named, and otherwise keeps the rows that e85b66e gave it.

**Test.** `tests/upgrade/test_archived_files.py`, written after the fix.
