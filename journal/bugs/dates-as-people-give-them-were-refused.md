# A comment in a list of dates, and a Timestamp for `since`, were refused

Status: fixed.
Cases: two later leads

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** `--leave-out date=FILE` refused `# holidays 2014`, which the last release took. `since=pd.Timestamp(...)` was refused with "no attribute 'tolist'".

**Cause.** Every line with a digit had to be a date, so that none is passed over unsaid. And options were converted by a library that knows only Python's own `date`.

**Fix.** A line that begins with `#` is a comment, unless it is Access's `#1/31/2024#`. `Easter 2014` may mean days to leave out, so it is still refused, and the message names `#`.
A midnight of Python, pandas or numpy stands for its date. Any other time is refused in plain words, since whole days would keep rows that the user meant to leave out.

**Test.** `a_comment_is_passed_over` in `tests/tensor/test_listed_dates.py`, and `tests/client/test_options.py`.
