# Rows that lack a filter's own column are not counted as incomplete

Status: open.
Cases: none

**Found by** independent testing of figures and adds (model-run).

**How it shows.** Two weeks are fitted with `--where fare=student --drop-incomplete`, and 20% of the second lacks `fare`. `incomplete_rows` is 0, and the report says "4,581 fewer taps (-20%)". With `station` emptied, or through a dataset, the periods count as read differently.

**Cause.** The reader filters before it drops. An empty cell has none of a filter's labels, so its row counts as filtered out.

**Test.** `test_rows_that_lack_the_filters_own_column_are_incomplete` in `tests/cli/test_like_periods.py`, a strict expected failure.
