# A rolling restart failed an upload

Status: fixed.
Cases: storage-8

**Found by** independent testing of saved state (model-run).

**How it showed.** Two of three machines restarted in turn during an upload. With all three up, `submit` ended with `the node has restarted`, and deleted the job.

**Cause.** The uploader chose keepers from the incarnations that ran when it began, and tried each file once.

**Fix.** It asks for the nodes again when its list is a second old, which also keeps it off a machine that has been drained since. A file that two machines did not take is tried again, from the next
node, for 5 minutes. It fails at once only if fewer than two machines are left whose disks have not refused.

**Tests.** `an_upload_outlasts_a_restart_of_each_machine` and `an_upload_to_full_disks_fails_at_once` in `tests/simulation/test_machine_faults.py`.

**Cost.** An upload to a cluster that stays at one machine now fails after 5 minutes.
