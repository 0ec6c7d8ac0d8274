# A trimmed file was forgotten if its add brought nothing new

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** An erased rider was removed from a file, and an add skipped it. Once the file was compressed or moved, the next add refused it as an overlap.

**Cause.** Its new digest was saved only with a new version, and rows are compared only at the stored path.

**Fix.** Recognizing a trimmed file makes a version. A file that is trimmed and moved with no add between is still a new file, and the manual says to add it first.

**Test.** `test_a_trimmed_file_is_remembered...` in `tests/cli/test_untidy_feeds.py`.

**Cost.** One version without new tiles. Later adds no longer compare the file's rows.
