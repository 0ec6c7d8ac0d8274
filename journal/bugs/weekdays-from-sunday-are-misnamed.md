# A column `weekday` that counts from Sunday is misnamed

Status: fixed.
Cases: none

**Found by** a review of this journal (model-run). With 0 for Sunday, a halved Monday is reported as Tuesday.

**Why no rule can tell.** A fit by such a column has no dates. Its labels 0 to 6 are the same bytes under both conventions, and a network may be quiet on any day.

**Tried.** We took no integers for weekdays. The wrong name went, but so did the calendar of every table that counts from Monday, as the manual asks: `anomalies` missed the closed station in `test_so_it_is_by_weekday_and_hour`. A refusal would stop those tables too. Names of days, and `time:weekday`, are never in doubt.

**Fix.** [The user declares it](../declared-columns.md).

**Test.** `tests/cli/test_week_starts.py`.
