# A drain stalled a job that was loading, and waited for the save that it was meant to cure

Status: fixed.
Cases: storage-5, storage-10, operator-10

**Found by** independent testing of saved state (model-run).

**How it showed.** With input on the machines' own disks, a drain during loading ended in `no usable node can read FILE`. And the listed remedy for `saving a version is taking too long`, a drain, changed nothing.

**Cause.** The job left the drained machine as its search began, before its block had a copy, and might not use it to read the input again. For a drain in training, the watch waited for the next save, whatever held that up.

**Fix.** A job leaves a drained machine only once its blocks are stored, and at once if a save is held up. Waiting alone does not help a job that was queued, or had a failure, so a job that would stall first tries with the drained machines as mere readers: they get no work and no copies. Holders that are drained, set aside or given up are asked last for a file, or the next epoch would fetch its blocks over the same slow link.

**Test.** `a_machine_that_alone_has_input_is_read_and_only_then_safe` (four moments), `a_job_in_the_queue_keeps_the_machine_with_its_input` and `a_drain_does_not_wait_for_the_save_that_its_machine_holds_up` in `tests/simulation/test_drains.py`. On real processes the slow save's stall cleared 8 s after the drain.

**Cost.** One more epoch for a job that needs a drained machine's input.
