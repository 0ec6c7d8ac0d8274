# A report compared no days where the hours were the longest mode

Status: fixed.
Cases: none

**Found by** independent testing of the clients (model-run). In a fit by station, hour of the week and fare, Wednesday lost half of its taps and the report never named it. e85b66e does the same.

**Cause.** A warm start drops the earlier rows of the longest mode, since those are riders. Only public names such as `station` were excepted.

**Fix.** Modes that are named for a part of a time are excepted too, up to the same 100,000 labels. `is_kept_though_long` is the one rule for what is sent, what is exported and which files a result owns.

**Test.** `test_days_are_compared_where_a_time_is_the_longest_mode` in `tests/cli/test_weekly_questions.py`.
