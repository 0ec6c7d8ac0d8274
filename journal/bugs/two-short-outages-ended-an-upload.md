# Two short outages during one file's upload counted as one long stall

Status: fixed.
Cases: a later find

**Found by** independent testing of the core under faults (model-run).

**How it showed.** One large file went over a slow link with `--stall-timeout 20`. A machine restarted twice, for under 10 s each. At the second restart `fit` ended with 4, and deleted the job.

**Cause.** The deadline was set at the first refusal, and never moved.

**Fix.** A stall is over once a machine has more of the file than ever (`_Stall` in `uploading.py`). Time spent on sending again what a machine has lost does not count.
Ending the stall at any piece that arrives is simpler, but a node that the file kills each time would then keep the upload going for ever.

**Test.** `tests/simulation/test_lossy_uploads.py`: `short_outages_of_one_upload...`, which failed in all three forms, and `an_upload_that_never_gets_further_ends`.

**Cost.** Outages between which the upload gets no further than before still add up. One that never gets further takes longer to give up.
