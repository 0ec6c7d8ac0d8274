# A fit's only dated mode tells the date

Status: fixed.
Cases: erasures-9, in part

**Found by** independent testing of [the fix to drops and periods](a-drop-went-by-the-first-column-of-dates.md) (model-run).

**How it shows.** A dataset has `time` and `issued`, and no `--dated-by`. A week's fit with `issued:week` as its only dated mode has the cards that were issued in that week: 1,454 of 6,000 taps. By the code, the outages of a dataset with `travel_date` first likewise go by a fit's `activated_at`.

**Cause.** `dating.of_job` looks only at the fit's modes if they have any date, as for files.

**Fix.** A fit with a period and no `--dated-by`, which takes only dates, weeks or months from its dated column, also reads the columns of dates that are no modes, in files and in datasets. It is refused if one of them would keep other rows. The [decision](../which-column-tells-the-date.md) says which differences count.
Later input of a result is not asked about, since the result has settled its columns.

**What went wrong.** The first version refused `--since` beside any old date, such as a birthday. `test_columns_that_agree_on_a_period_need_no_word` caught that. A column must now have some row in the period, which only the whole input tells.
The second asked every fit. That refused the usual weekly fit by `time:hour-of-week` beside a day of issue or a time of upload, which `e85b66e` took. A mode of a column's hours or weekdays now counts as the user's word, so `activated_at:hour` alone still goes by the activation.

**Tests.** `test_a_period_does_not_go_by_the_day_of_issue_unasked`, and `tests/cli/test_other_dates.py`.

**Cost.** An ordinary fit by `time:date` is asked too, if cards that were issued in its period travel after it. Until the column is named, the other dates are parsed, no piece of a file is skipped by its dates, and all of a dataset's weeks are read. That was not timed.
