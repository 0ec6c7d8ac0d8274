# Another week's riders showed a label that one rider used

Status: fixed.
Cases: none

**Found by** independent testing of the fixes to moved files and labels (model-run), as two leads. Both repeated.

**How it showed.** A stop had ten riders, was then unobserved, and then had one. `track` named it, beside the last week's figures. Another had one rider and then forty. The stripped copy's `previous/station.parquet` had the one rider's row, and the report gave that rider's taps as the stop's earlier count.

**Cause.** One list of common labels judged all the weeks that an output holds.

**Fix.** A row is shown only if its own week's riders allow it. `track` names no label of which any of its results has a hidden row. A warm start notes which of its labels were hidden in the earlier result. `strip` leaves their earlier rows out, and the report's changes say `(withheld)`.

**What failed.** At first the copy's report called such a stop new. It is now left out of the comparison.

**Cost.** A stop that grows from nine riders to many is unnamed in that week's changes, unless `--public station` is given. A result of an earlier release has no counts of riders, so it hides no label of a later one.

**Tests.** `test_track_names_no_label_that_any_of_its_results_hides` and `test_a_label_that_has_gained_riders_does_not_show_its_only_earlier_one` in `tests/cli/test_rare_labels.py`.
