# One file turned a dataset's order of day and month round

Status: fixed.
Cases: datasets-15

**Found by** independent testing of datasets (model-run).

**How it showed.** After one late month-first file, the nights of 3, 5 and 6 April were stored in March, May and June.

**Cause.** A new file was compared only with the latest, which showed no order, and its own order then replaced the dataset's.

**Fix.** The dataset's merged columns stand for all its files in `merge_schemas`: see [one verdict](../one-verdict-for-adds-and-fits.md). `--date-order` cannot turn a known order round either, since it would hold for the later nights.

**Test.** `test_no_file_turns_the_order_of_day_and_month_round` in `tests/cli/test_add_verdicts.py`.
