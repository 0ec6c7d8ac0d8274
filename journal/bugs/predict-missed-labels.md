# `predict` did not read labels as `fit` had

Status: fixed.
Cases: clients-10

**Found by** independent testing of the clients (model-run). For the very frame that had been fitted, it gave only NaN with `strip_zeros` or pandas periods, and an error for UUIDs, bytes, intervals or mixed types. One unknown label could fail the whole call, and `0x10` got the value of 16.

**Cause.** It made its own table, and left the labels to Arrow's casts.

**Fix.** The cells become a table as a fit's data does. A label is looked up as it is written, and then as the result's options would have spelled it. Text counts as an integer only in plain digits.

We did not send the cells through the readers themselves. They refuse what is doubtful, such as 2.5 among integers, where `predict` promises NaN; and they take raw timestamps, where `predict` takes the mode's labels.

**Test.** tests/cli/test_predict_labels.py, of which 13 of 15 failed before.

**Cost.** Floats and bytes are spelled in Python, one at a time. Integers and text are not.

**After the fix,** its independent test (model-run) got only NaN for pandas periods in a dict or an Arrow table. `predict` had its own rule for UUIDs and none for periods. It now asks the Parquet reader's `of_extension` for both.
