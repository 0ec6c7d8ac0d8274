# `assign` and `anomalies` added up a new column of prices

Status: fixed.
Cases: none of the first round; `assign_sums_prices` of the second

Found by independent testing of the clients (model-run). The result had counted rows, and the next week's export had gained a column `value` of fares: 52,953 "taps" for 20,000, and 7 anomalies in an ordinary week.

**Cause.** Input that is read as a result's was had all its doubts dropped, since the result settles the choice of columns. It does not settle a column that it never had.

**Fix.** That one doubt stands, with advice that needs no option. Counting the rows instead would be wrong for a week that arrives already summed.

**Test.** `test_a_new_column_of_prices_is_not_added_up` in `tests/cli/test_later_columns.py`.
