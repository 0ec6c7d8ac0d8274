# With a vanished leader and no successor, the gauges blamed the ledger

Status: fixed.
Cases: upkeep-11

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Both working machines vanished beside three serving ledger hosts. `up` was 0, and no job showed as stalled.

**Cause.** A snapshot asks the leader several questions, and waited 2 s or more for each. Together they passed the dashboard's 9 s.

**Fix.** A client does not wait again for a leader that was silent within the last 2 s and has not renewed its lease since. That is in `Control.ask_leader`, so `status` gains too.

**Test.** `test_a_vanished_leader_is_waited_for_only_once_in_a_row_of_questions` in `tests/simulation/test_operators_steps.py`.

**Cost.** A leader that answers again but cannot reach the ledger is asked up to 2 s later.
