# A deposed leader's handlers never returned

Status: fixed.
Cases: simulator seeds 5024652, 5031953, 1005059958, 1005062325, 1005069418, 1005091027

**Found by** the simulator, as a task left over.

**Cause.** `ListNodes` waited for the first scan, and `GetProgress` for the next tick. If the leader was deposed first, neither came, and the old leader stayed in memory.

**Fix.** Every handler that waits for the leader's own work or for the ledger runs in the leader's scope, and is refused as stale when that closes.

**Test.** `a_question_that_waits_for_a_new_leader_ends_when_that_is_deposed` in `tests/simulation/test_leader_duties.py`.
