# Dates that were stored as UTC's midnights went back a day

Status: fixed.
Cases: none

Found by independent testing of the clients (model-run). Under `--timezone America/New_York`, every date became the day before.

**Fix.** The bytes cannot tell such dates from instants. The input is refused if all of the column's times are midnights of UTC, the zone is behind UTC, and no hour is asked of the column.

**Not taken.** Deciding for each batch, since one of 24 hourly files has only midnights too. So it is a sign, which any other time in the input cancels.

**Test.** `test_dates_that_are_stored_as_midnights_of_utc_do_not_go_back_a_day` in `tests/tensor/test_options_as_stated.py`. Ordinary times cost a second look at 100 cells of a batch.

A related lead is unchanged: a bare date among timestamps is refused where hours are fitted, since it may be a midnight or a lost time. The message now says to write a midnight as 00:00.
