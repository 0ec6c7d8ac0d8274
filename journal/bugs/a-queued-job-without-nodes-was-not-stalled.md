# With all nodes down, a queued job was not shown as `stalled`

Status: fixed.
Cases: a later find

Found by independent testing of the clients (model-run). The manual says that a job whose nodes are all down is shown as `stalled`. A queued one stayed `queued`, and its `job_stalled` 0, though `wait` counted the time as a stall.

**Cause.** `status_of` gave only the reason, and `wait` had a rule of its own for that reason.

**Fix.** The state says it, and that rule is gone. An assertion in `tests/simulation/test_stalls.py` had pinned `queued` against the manual, and now asks for `stalled`. No cost.
