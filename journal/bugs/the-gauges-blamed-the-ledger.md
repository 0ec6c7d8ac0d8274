# With a vanished leader and no successor, the gauges blamed the ledger

Status: open.
Cases: upkeep-11

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Both working machines vanished beside three serving ledger hosts. `up` was 0, and no job showed as stalled.

**Cause.** A snapshot asks the leader several questions, and waited 2 s or more for each. Together they passed the dashboard's 9 s.

**What was done.** A client does not wait again for a leader that was silent within the last 2 s and has not renewed its lease since. That is in `Control.ask_leader`, so `status` gains too.

**Why it is open.** That passed its test, and the case still showed: without a leader, several questions each probe every node. Remembering silent nodes too was tried, and not kept. With it the questions took 3.5, 3.5, 3.0, 0 and 0 s in one run, which is still over 9. The next thing to try is asking them side by side in `take_snapshot`, as `Cluster.survey` does for `status`.

**Test.** `test_a_vanished_leader_is_waited_for_only_once_in_a_row_of_questions` in `tests/simulation/test_operators_steps.py`. `test_a_row_of_questions_to_vanished_nodes_fits_the_dashboards_patience` in `test_open_limits.py` is expected to fail.

**Cost.** A leader that answers again but cannot reach the ledger is asked up to 2 s later.
