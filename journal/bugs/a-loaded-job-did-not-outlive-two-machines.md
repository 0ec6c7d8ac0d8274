# A loaded job did not outlive two machines just after a save

Status: narrowed. What is left is stated with the promise.

**How it showed.** A change in the loader's timing put the first version just before `loaded` in a simulated test. Its third copy was slow, the two other holders lost power, and the job stalled until they were back.

**Cause.** `loaded` promised that the job outlives any two machines, and waited for three copies of blocks and labels. But a job also depends on its latest version, which was committed at two.

**Fix.** `loaded` also waits for the latest version's copies. A version that is not final waits up to a second for its third copies before its commit, while training goes on.

**What was weighed.** Waiting without a limit would close the gap, and let one slow or hung disk stop every save. The final version does not wait, since the user would. Going back to the version before would break P1 and P3.

**Test.** `test_a_loaded_job_outlives_the_two_machines_on_which_a_version_was_just_saved`. The test that showed it is unchanged.
