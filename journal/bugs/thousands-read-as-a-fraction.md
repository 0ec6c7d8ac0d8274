# `1.200` beside `3,5` was read as 1.2, unless the delimiter was a semicolon

Status: fixed.
Cases: input-19 (the values)

Found by independent testing of the readers (model-run). A European table with tabs lost a factor of 1,000 in its large values.

**Cause.** Only a semicolon raised the suspicion that points group thousands.

**Fix.** So does a decimal comma among the batch's values, and the user is asked for `--thousands`. A batch in which no value has a comma still reads `1.200` as a fraction.

**Test.** `test_a_point_beside_decimal_commas_may_group_thousands` in `tests/tensor/test_odd_columns.py`.
