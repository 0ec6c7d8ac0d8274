# After `restart`, `status` and `result.json` reported the versions that had been given up

Status: fixed.
Cases: history-10, storage-15

Found by the check of clients' histories and by independent testing of storage (both model-run). `status` gave a version that `export` denied, and a result's `history` began with another tensor's loss.

**Cause.** A restart keeps the history so that no number is used again, and clients showed all of it.

**Fix.** The record has `restarted_after`, and clients read `JobRecord.versions`. Emptying the history would have needed a second counter in every writer. A job that an earlier release restarted has no such number, and shows as before.

**Test.** `tests/simulation/test_restarted_history.py`. No cost.
