# A row number that restarted in each file became a mode

Status: fixed.
Cases: input-22

A known issue, confirmed by independent testing of the readers (model-run): `seq`, from 1 in each of 7 files, was a mode of 3,000.

**Cause.** A column was asked about only if its labels did not recur between files, so as to spare riders who travel once a day.

**Fix.** Without `--modes`, a column that counts up by one from 0 or 1 in every file is asked about, if two other modes remain. A day's file that lists its zones in order, with a value, still reads.

**Test.** `test_a_row_number_that_restarts_in_each_file_is_no_mode` in `tests/tensor/test_odd_columns.py`.

**A false alarm.** A second independent test (model-run) had 168 hourly Parquet files refused, since their stations ran from 1 to 120. `date` and `hour` counted as the two other modes, though each file has one of each.
Now only modes that vary within some file count. A sorted column starts out constant, so cells from all over the file are looked at, but only where some column counts rows.
Test: `test_a_file_for_each_hour_may_list_its_stations_in_order` in `tests/tensor/test_ordinary_tables.py`.
