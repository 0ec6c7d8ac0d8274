# Keys without the right to delete passed the check of `--out s3://`, and failed only after the fit

Status: fixed.
Cases: none; a lead of independent testing of the clients (model-run), by reading

**Cause.** The trial write's clean-up ignored its errors, as an export's must.

**Fix.** The trial deletes its object itself, so the refusal comes before the fit. `test_keys_that_may_not_delete_are_refused_before_the_fit` plays the refusal. The cost is one request.
