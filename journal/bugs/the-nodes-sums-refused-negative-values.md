# `expected --beside --cluster` refused negative values

Status: fixed.
Cases: none

**Found by** independent testing (model-run), with [other misreadings](later-questions-misread-a-result.md).

**Cause.** The nodes' sums checked the input as counts.

**Fix.** The request names the result's loss, for files and for datasets.

**Test.** `test_negative_values_are_laid_beside_a_result_by_the_nodes_too` in `tests/cli/test_open_figures.py`.
