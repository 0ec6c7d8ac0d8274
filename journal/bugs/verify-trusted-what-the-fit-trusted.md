# `verify` trusted what the fit had trusted

Status: fixed, but for the sample of absent cells.
Cases: K20, K22

**Found by** a model-run review of 94699a4e, and the list of known bugs.

**How it showed.** With a file left out of a dataset's record, `verify` passed a fit that lacked its rows. It ignored manifests, did not say which version of a dataset it had read, and could mix two states of a factor's file that was edited meanwhile.

**Cause.** It read a dataset through the same list of files as the fit. Manifests were skipped when it ran in parts, which it no longer does. Only `result.json` was watched for changes.

**Fix.** It holds the record's rows by week against its files, and what the nodes read against both ([the checks](../checks-of-the-tensor.md)). It checks manifests as other commands do, here and on the nodes. It compares each factor file's size and times before and after. Its answer has `dataset_version`.

**Still open.** Above 134 million cells, the absent cells of a sampled loss are confirmed by a second sample, and both can miss the same peaks. The proposed remedy was a uniform part of that sample. A quarter of its draws already follow the margins and not the model, and uniform draws would meet a narrow peak even less often, so it was not built. `verify` now says when its check was a sample.

**Tests.** `test_it_holds_the_rows_against_the_record_and_reads_one_state` in `tests/cli/test_verify_a_dataset.py`, and `test_verify_heeds_a_manifest` in `tests/cli/test_manifests.py`.
