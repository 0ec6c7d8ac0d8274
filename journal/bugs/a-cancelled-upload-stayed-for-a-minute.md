# A cancelled add's upload stayed for a minute, while an erasure was no longer pending

Status: fixed.
Cases: `7_cancelled_upload_stays`

**Found by** independent testing of the fix (model-run).

**How it showed.** After `cancel` during `dataset add --upload`, 290 MB stayed for 60 to 75 s, as in the release. An erasure ended meanwhile, though 14 of those files held its rider.

**Cause.** [The first fix](a-cancelled-add-kept-its-upload.md) had the nodes sweep again when the upload ended. But a node skips a job whose retention is the same as at its last sweep, and the cancellation had caused one. That fix's test cancelled before any node had a file, so none had swept the job. Its sleep of 60 s was first blamed, but it passes with 5 s too.

**Fix.** A retention says whether an ended job's files are still arriving, so the upload's end changes it. The catalog's own rule for this case is gone.

**Test.** `tests/simulation/test_cancelled_uploads.py`.

**Cost.** One flag for each job in a sweep's answer. The client still sends all its files, and an erasure is pending until it has.
