# In the simulator, a borrowed file was called changed

Status: fixed.
Cases: none

Found by fresh simulator seeds with uneven machines: 400710459, 900710125, 900710247 and 1400710016, at e85b66e. The job failed with "the file changed after the job listed it".

**Cause.** It was the simulator's. It gives each machine's copy of a file its own time, by standing in for the listing and the readers. A lender checks the file through `files.unchanged`, which still saw the real disk, and so the first holder's time.

**Fix.** The simulator stands in for that check too. With only that change, all four seeds pass at e85b66e.

**Test.** `test_the_lenders_copy_may_have_another_time_than_the_first_holders`, in `tests/simulation/test_borrowing.py`.
