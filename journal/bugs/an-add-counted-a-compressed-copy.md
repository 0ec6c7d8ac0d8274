# With --allow-overlap, an add counted a file and its compressed copy

Status: fixed.
Cases: none

**Found by** independent testing of the fixes (model-run).

**How it showed.** After `gzip -k a.csv`, an add of the folder with `--allow-overlap` had 800 rows for 400. A fit refuses those files, and e85b66e refused the add.

**Cause.** The option was made to admit a copy under another name, and it skipped the check for another form of the same name with it.

**Fix.** That check is a step of its own, `refuse_other_forms`, and the option does not lift it for a compressed copy. It also sees a copy that is named without its original.

**Test.** `test_a_file_beside_its_compressed_self_is_refused_even_if_overlap_is_allowed` in `tests/cli/test_ordinary_adds.py`.
