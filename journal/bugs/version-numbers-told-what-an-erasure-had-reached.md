# An erasure overlooked jobs that had the rider, and listed some that had not

**Found** by a model-run tester of 94699a4e.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore, or after a refresh was cancelled before its commit, "erasure: complete" listed no job, although jobs had the rider's label. | A job was judged by the number of the version that it had read. The erasure then got that same number. | A fit also notes the latest erasure's job, which is never used again. |
| A warm start sent back a rider who was erased while the dataset's notes were out of reach. | It read the notes, but not their addendum. | It reads both. |
| Once the erasure's job was deleted, every later refresh made it "pending" again. | Its place among the submissions was read from that job. | The dataset's record keeps it. |

The note on exported results no longer names a version, for the first reason.

**Tests.** `test_a_refresh_that_was_cancelled_before_its_commit_is_listed_by_the_next_erasure`, `test_a_warm_start_lacks_a_rider_who_was_erased_while_the_notes_were_away` and `test_a_later_refresh_holds_no_label_of_an_erasure_whose_job_is_deleted`, in `tests/simulation/`. The second showed that the simulator's checker did not know the addendum as a dataset's file.
