# A record array was taken for a tensor

Status: fixed.
Cases: none

**Found by** a model-run test of 94699a4e.

**How it showed.** `predict` with a NumPy record array, on a result of a `.tns` file, ended in a `TypeError`.

**Cause.** `renumbered` took every array for a tensor that counts from 0, and looked for its ranges.

**Fix.** An array with named fields is a table there, as it is in `as_table`, so its labels stay as they are.

**Test.** `test_a_record_array_has_the_labels_of_a_tns_file_as_any_table_has` in `tests/cli/test_later_input.py`.
