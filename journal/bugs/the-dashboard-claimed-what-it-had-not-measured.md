# The dashboard said "usual" for a speed that nobody measured, and lacked the ledger's notes

Status: fixed. Cases: none.

**Found by** independent testing of the report and the dashboard (model-run).

**Cause.** The roster lists only slow machines, and the page took all others for measured. Its snapshot never asked for the notes that `status` prints.

**Fix.** It says "not found slow", and when speeds are compared. It shows those notes, a job's time limit, and why it cannot tell the time left. The queue has column heads and keeps a submitter's slash. The disk's bar says that it includes reserved space, and 999.7 MB reads 1 GB.

Our first form showed every queued job's reason whole. `test_no_path_is_shown` caught that it may name a file.

**Tests.** tests/cli/test_dashboard_claims.py. **Cost.** Each snapshot also asks what `status` does.
