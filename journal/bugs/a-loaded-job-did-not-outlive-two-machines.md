# A loaded job did not outlive two machines just after a save

Status: fixed.
Cases: promises A1, cluster 23. The last section has the present fix.

**How it showed.** A change in the loader's timing put the first version just before `loaded` in a simulated test. Its third copy was slow, the two other holders lost power, and the job stalled until they were back.

**Cause.** `loaded` promised that the job outlives any two machines, and waited for three copies of blocks and labels. But a job also depends on its latest version, which was committed at two.

**Fix.** `loaded` also waits for the latest version's copies. A version that is not final waits up to a second for its third copies before its commit, while training goes on.

**What was weighed.** Waiting without a limit would close the gap, and let one slow or hung disk stop every save. The final version does not wait, since the user would. Going back to the version before would break P1 and P3.

**Test.** `test_a_loaded_job_outlives_the_two_machines_on_which_a_version_was_just_saved`. The test that showed it is unchanged.

**A second reading,** by a model that did not write the fix. The test is sound: all six cases fail without the wait. The narrowed promise says what the code did before too.
But each rank's last version also skipped the wait, though a job of several ranks goes on and needs it. Those now wait (`test_third_copies.py`).

The wait does not slow a clean job, or one with a paused node. With a slow disk, versions come a second further apart. A simulated job on six machines, with five seeds:

| One node | With the wait | Without | Versions with, and without |
|---|---|---|---|
| Is sound | 21.3–22.4 s | 21.3–22.4 s | 16–17, 16–17 |
| Is paused for 2 s at a save | 23.0–24.6 s | 23.3–24.6 s | 3, 3 |
| Is paused until the end | 24.5–25.1 s | 24.6–25.7 s | 16–17, 16–17 |
| Takes 0.5 s a write | 21.5–23.3 s | 20.9–22.1 s | 10, 16–17 |
| Has a hung disk | 21.0–22.5 s | 21.5–22.2 s | 10, 16–17 |

## The exception is gone

**Found by** a reading of the promises against those of 6a687fa (model-run): the wait of one second had turned a released promise into one with an exception, and the final version did not wait at all.

**The wrong guess** was that one must choose between waiting for the slow disk and doing without a third copy. A fourth machine can take the copy.

**Fix.** Every version, the final one too, is [committed on three machines](../judging-at-the-commit.md) where three can be used. After a second the coordinator asks another machine beside the slow one. It goes on with two only when every machine that it asked has refused the file.

**Test.** `test_every_version_of_a_loaded_job_is_committed_on_three_machines` in `tests/simulation/test_commits.py`: three and five machines, with one disk late by 0.4, 3 and 15 s. All six failed before. `test_a_hung_disk_does_not_stop_the_saves` is unchanged.

**Cost.** On exactly three machines a save takes as long as the slowest disk, and a hung one holds it up until that disk refuses, after 60 s. Training goes on meanwhile, but the job's end waits.
