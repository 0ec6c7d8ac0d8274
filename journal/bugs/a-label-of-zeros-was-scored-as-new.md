# A label whose given cells were all zero was scored as a new one

Status: fixed.
Cases: none

**Found by** a model-run test of random tensors. Under `--absent unknown`, `score` of a fit's own input gave 0.57 where the fit had 0.9998.

**Cause.** `--fix`, and so `score`, took a row of zeros for a label that the result lacks, and gave it an average label's level. Where absent cells are zeros, every label has a count, so no such row occurs. With only given cells, it is the right row for a label whose values are all 0.

**Fix.** There it counts as known. It gets a millionth of an average row, so that a later value above zero has a finite loss. That costs nothing.

**Test.** `test_a_label_whose_given_cells_are_all_zero_is_not_scored_as_a_new_one`.
