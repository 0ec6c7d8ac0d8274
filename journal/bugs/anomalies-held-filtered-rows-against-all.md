# anomalies held filtered rows against all

Status: fixed.
Cases: none

Found by independent testing of the fix (model-run). With `--where fare=adult` on two like weeks, all seven days were anomalies, with no note.

**Cause.** [The new option](a-cleaned-export-was-refused.md) applied only to the later input.

**Fix.** A filter that the fit had not is tried on the result's own input, and refused if it leaves out over 2%. Where that input is gone or lacks the column, it may have been filtered already. At first that got only a warning. Now it is refused until the user says `--read-alike`, unless the filter makes no difference to the later input. [The same rule](each-comparison-judged-readings-itself.md) holds for baselines.
Filtering both periods was not built: the model, which fills in outages, would still be of all rows.

**Tests.** `tests/cli/test_words_of_datasets.py`.

**Cost.** With such a filter the earlier input is read once more.
