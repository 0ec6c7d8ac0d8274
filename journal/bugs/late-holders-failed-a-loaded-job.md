# A loaded job failed because the holders of a block were late

Status: fixed.
Cases: storage-17

**Found by** independent testing of saved state (model-run).

**How it showed.** A job had said `loaded`, and its input was removed. After a power cut three machines came back 25 s late. The job failed with `the file has vanished`, and had its blocks deleted.

**Cause.** A block with no live copy is rebuilt from the input, and bad input fails a job, whatever else could have saved it.

**Fix.** The rebuild is still tried, since it is the quick way round three lost machines. But if the input is gone or has changed, and the record has copies of the lost blocks, the job stalls and names their holders.

**Test.** `a_loaded_job_without_its_input_waits_for_copies_that_are_late` in `tests/simulation/test_machine_faults.py`. The simulated model has at most 8 blocks, too few for a triple without labels,
so the test takes the copies away and puts them back.

**Cost.** If the holders never return, the job stays stalled until it is restarted or cancelled, as for a lost shard.
