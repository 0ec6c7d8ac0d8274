# A last day that `--where` has emptied is not in an unnamed period

Status: open.
Cases: none

**Found by** a review of this journal (model-run). A fit of one station, which has no rows on Sunday, has a period of six days. With `--until` it has seven.

**Cause.** Of the rows that a filter leaves out, the readers keep only the dates, so a served day looks like one with a stray row.

**Tried.** We let those dates extend the period. Sunday then counted, but one stray row of another station made an eighth day of zeros, which lowers every daily figure by an eighth. A sound fix needs each date's count before the filter, from files and from a dataset's tiles. It was not built.

**Test.** An expected failure in `tests/cli/test_what_input_cannot_tell.py`. The stray row has a test beside it.
