# `dataset show` said "erasure: complete" while an erasure ran

Status: fixed.

**Found by** a model-run study of 94699a4e on 512 nodes.

**Cause.** The words were true of the erasure before. They came from the dataset's record, which a change touches only when it commits.

**Fix.** `show` reads the jobs first, and names each change that has not committed. An erasure among them is pending, also in `--json` and in Python. In the other order, a change could commit between the two readings and appear in neither.

**Cost.** One more reading of the ledger's jobs for each `dataset show`.

**Test.** `test_a_dataset_names_its_running_change_and_calls_no_erasure_complete_meanwhile` in `tests/gateway/test_commands.py`.
