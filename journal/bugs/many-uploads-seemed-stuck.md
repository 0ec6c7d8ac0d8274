# A job of 5,000 uploaded files seemed stuck in the queue

Status: fixed.
Cases: none

**Found by** independent testing of stuck jobs (model-run), which saw 105 s before the survey and no stall.

**How it showed.** On three machines on three busy cores, 5,000 CSV files of 20 rows were `queued` for 63 s after the upload, and took 21 s to shuffle.

**Cause.** Nothing was waited for, so rightly no stall showed. Small files are read in runs, but uploads were kept out of those, so each was opened and had its columns judged alone.

**Fix.** Uploads join runs too. The same job is `queued` for 3 s, and shuffles in 2 s. A run with an error is still read file by file, so the message names the user's file.

**Test.** `tests/cli/test_many_uploads.py`.

**Left.** Small Parquet files are never joined, and a job shows `queued` while its files are listed.
