# Keys without the right to delete passed the check of `--out s3://`, and failed only after the fit

Status: fixed.
Cases: none; a lead of independent testing of the clients (model-run), by reading

**Cause.** The trial write's clean-up ignored its errors, as an export's must.

**Fix.** The trial deletes its object itself, so the refusal comes before the fit. `test_keys_that_may_not_delete_are_refused_before_the_fit` plays the refusal. The cost is one request.

## `assign`, `strip` and `export` made no such trial

Independent testing of the clients (model-run) saw `assign` and `strip` end with 0 under such keys, and leave their hidden objects. Only `fit` and `wait` made the trial. Now every write of a result begins by deleting a key that never existed, before it writes anything, so a refusal leaves nothing, not even the trial's own object. `tests/cli/test_keys_that_cannot_delete.py` failed for all three before. The cost is one request for each result.
