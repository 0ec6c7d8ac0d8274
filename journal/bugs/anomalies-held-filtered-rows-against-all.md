# anomalies held filtered rows against all

Status: open where the result's input is gone.
Cases: none

Found by independent testing of the fix (model-run). With `--where fare=adult` on two like weeks, all seven days were anomalies, with no note.

**Cause.** [The new option](a-cleaned-export-was-refused.md) applied only to the later input.

**Fix.** A filter that the fit had not is tried on the result's own input, and refused if it leaves out over 2%. Where that input is gone or lacks the column, it may have been filtered already, so there is only a warning. A filter that passes none of a dataset's rows gets that warning too.
Filtering both periods was not built: the model, which fills in outages, would still be of all rows.

**Tests.** `tests/cli/test_words_of_datasets.py`, with an expected failure for what is left.

**Cost.** With such a filter the earlier input is read once more.
