# An add took a misspelled filter

Status: fixed.
Cases: datasets-4a, datasets-4b

**Found by** independent testing of datasets (model-run).

**How it showed.** `--where fare=adult,chlid` stored 1,429 taps for 2,097, for every later night too. A `--leave-out` that matched nobody passed as well.

**Cause.** An add never asked whether the labels had occurred.

**Fix.** The first add makes a fit's two checks. Later adds need not, since the labels have then occurred in some file.

**Test.** `test_a_first_add_refuses_a_label_that_no_row_has` in `tests/cli/test_add_verdicts.py`, and the one after it.
