# `huber` failed if all of one weekday was unknown

Status: fixed.
Cases: answers-13

**Found by** independent testing of the answers (model-run).

**How it showed.** With a mode of weekdays and an outage of a whole day, the job failed with "the fit keeps diverging".

**Cause.** Owners merge a row by the blocks' weights for it. Their mean was computed as one plus the mean of each weight less one. A row with no observed cell weighs about 1e-20, so that was zero in float32.

**Fix.** The mean is taken directly (`merge_by_curvature`). It costs nothing.

**Test.** `test_a_label_that_was_never_observed_is_merged` in `tests/model/test_huber_with_outages.py`.
