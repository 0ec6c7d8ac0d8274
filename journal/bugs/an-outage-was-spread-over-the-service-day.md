# An outage of some hours was spread over the service day

Status: fixed.
Cases: none

Found by independent testing of the fix (model-run). A dataset goes by `service_date`, and three mornings are dark. A fit by `time:hour` gave 1,636 taps at 08h for 2,607, with status 0.

**Cause.** [Another column's hours](a-datasets-outage-is-spread-over-a-column-of-dates.md) were refused only if every row had the same date in both. One row after midnight got past that.

**Fix.** They are refused if most rows have. The advice, `--dated-by time` for the fit, gives the right hours. No refusal asks for the hours of a column of dates any more.
Going by `time` unasked was not built, since the period would then keep other rows than the dataset's word does.

**Tests.** `tests/cli/test_words_of_datasets.py`.

**Cost.** Such a fit needs one more option.
