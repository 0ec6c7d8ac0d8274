# One tap of 2099 kept rows without a time through every drop

Status: fixed for new adds.
Cases: datasets-11

**Found by** a model-run test of `94699a4e`.

**How it shows.** With `--drop-incomplete`, about half of an add's 140 rows without a time outlasted the drop of their week, with their cards.

**Cause.** Such a row is dropped with its add's last day. Each range took that from the latest time among its own rows, and one range had a tap of 2099.

**Fix.** The readers count an add's rows by day, so all ranges agree. The last day is the last with a tenth of a usual day's rows, and one in the future counts only if there is no other. The counts of rows that lack both key and time had the same mistake.

**Rejected.** The clock alone leaves a tap that is misdated by months in a backfill. A range's distinct times tell nothing if the column has only dates.

**Limits.** Rows that `94699a4e` filed under such a day stay. `dataset unload --week 1969-12-29`, and adding the files again, files them anew. The readers' count was not timed.

**Test.** `test_misdated_taps_keep_no_row_without_a_time_from_its_drop` in `tests/cli/test_refills.py`.
