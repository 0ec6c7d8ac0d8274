# A drop and a period went by the first column of dates

Status: fixed.
Cases: datasets-12, loader-5, loader-17

**Found by** independent testing of datasets and of the loader (model-run), with no fault.

**How it showed.** With a card's day of issue before the tap's time in `--modes`, `drop --before` deleted all 5,600 taps for good, and `--since` fitted 654 taps for 14,538. `--leave-out date=FILE` was applied to an earlier mode `date+time:hour`.

**Cause.** `Schema.dated_mode` and `mode_called` took the first mode that could do.

**Fix.** `--dated-by` names the column, and [it is asked for only where the columns disagree](../which-column-tells-the-date.md). A dataset keeps the word, and files its rows again if need be. That needs nothing stored, so it holds for the datasets of e85b66e. A mode's own name now beats another's column.

**Tests.** `tests/cli/test_dated_by.py`. They were written after the fix. On e85b66e all fail, but for the one of ordinary input. `tests/upgrade/test_stored_guesses.py` has a stored dataset.
`test_anomalies_filters_by_the_column_that_the_fit_did` relied on the first column. It now says `dated_by`, and asserts the same.

**What went wrong.** The first version refused every period beside two dated modes. That failed 18 seeds of `test_any_form.py`, whose `day` is the date of `time`.

**Cost.** Until the column is named, a drop reads the weeks that it drops, and a fit of files skips no piece by its dates. Rows that e85b66e dropped wrongly need a new dataset.

**What testing the fix found** (independent, model-run). A dataset with a timestamp beside its own date refused every period (erasures-7), and a dataset's outages went by a fit's only dated mode (erasures-9). The [decision](../which-column-tells-the-date.md) has both remedies, and `tests/cli/test_dates_of_datasets.py` their tests. Until the column is named, such a period reads all of the dataset's files; that was not timed. [One more guess was removed later](a-fits-only-dated-mode-tells-the-date.md).
The script of erasures-9 takes no refusal. A copy that follows the refusal's advice, and names its period, gets all 11,581 taps.
