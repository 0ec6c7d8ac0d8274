# After a fit of its file, a tensor in memory was read one index off

Status: fixed.
Cases: connectors-3

Found by independent testing of the connectors (model-run). `assign` put 90 of 90 riders in another component, and `predict` gave 565 wrong values in 717.

**Cause.** A file's labels start at 1, and those of a tensor in memory at 0.

**Fix.** `client/indices.py` gives a later tensor the result's labels. The other way round, a file is refused, since its labels are exported as written. That needs the client to see the file; one that only the nodes have is not checked.

The first fix also refused a warm start that was given `--first-index 0` after a fit from 1, which the last release takes, with the labels as written. The full CI showed it (`test_what_a_warm_start_is_told_comes_first`). That word holds again, unless rows are fixed: only then would the result itself be one index off. Such a warm start's changes compare the labels as they are written.

**Test.** `test_a_tensor_and_its_file_are_never_one_index_apart` in `tests/cli/test_spellings_on_nodes.py`. It costs one copy of the indices.
