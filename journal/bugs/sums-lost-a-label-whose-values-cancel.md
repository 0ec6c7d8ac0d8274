# A result's sums lost a label whose signed values cancel

Status: fixed.
Cases: native-6

**Found by** a model-run test of 94699a4e.

**How it showed.** A station had +5 on one day and −5 on the next, at the same hour. The table by day had no row for it.

**Cause.** `Sums.used` judged a label by the smallest table with its axis, here that by hour, and removed it from all.

**Fix.** Unless the cells are counts, a label stays if any table has a cell for it.

**Test.** `test_a_label_whose_signed_values_cancel_in_one_table_stays_in_the_others` in `tests/tensor/test_sums.py`.
