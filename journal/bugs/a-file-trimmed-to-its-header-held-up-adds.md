# A file that was trimmed to its header held up late files

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** A file had only an erased rider, who was then removed from it. After a drop, a file that sorted before it was refused with "Name those files in this add too", though it was named.

**Cause.** Files without rows were left out before the stored files were recognized.

**Fix.** An empty file at a stored file's path gets the check of any trimmed file. If the dataset has no row of it, it counts as named.

**Test.** `test_a_file_that_was_trimmed_to_its_header_holds_up_no_late_one`.

**Cost.** Each add that names such a file repeats the check. As with any trimmed file, nothing shows whether dropped rows were removed from it too.
