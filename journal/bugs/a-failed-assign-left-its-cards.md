# A failed `assign --cluster` left its job and the uploaded cards

Status: fixed.
Cases: restore-13

Found by independent testing of restores (model-run). One empty cell left a failed job and two copies of the input in clear, without a word.

**Cause.** The job was deleted only after success.

**Fix.** It is deleted when it has failed or was cancelled, and when the assignment cannot be written. After an interrupt or a stall it stays like a fit's, and the command names it.

**Test.** `test_a_failed_assignment_leaves_no_job`. The cost: that job's `logs` go with it.
