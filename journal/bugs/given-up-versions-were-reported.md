# After `restart`, `status` and `result.json` reported the versions that had been given up

Status: fixed.
Cases: history-10, storage-15

Found by the check of clients' histories and by independent testing of storage (both model-run). `status` gave a version that `export` denied, and a result's `history` began with another tensor's loss.

**Cause.** A restart keeps the history so that no number is used again, and clients showed all of it.

**Fix.** The record has `restarted_after`, and clients read `JobRecord.versions`. Emptying the history would have needed a second counter in every writer. A job that an earlier release restarted has no such number, and shows as before.

**Test.** `tests/simulation/test_restarted_history.py`. No cost.

**It broke a rule of the fault checker,** which was seen only when the fault tests ran afterwards. "Versions never go back" read "no version" as 0, and so had required the bug: that a restarted job go on naming the version that it had given up. The rule was replaced. A numbered version still never goes back. "None" is allowed only while a restart that was sent, and not refused, can have given up all that had been seen. A new rule forbids a given-up version after the restart's answer. Each has forgeries that it must catch.

A second reader (model-run) agreed that the old rule required the bug, and found that one unanswered restart excused any number of returns to "none". It now excuses one.
