# With a vanished leader and no successor, the gauges blamed the ledger

Status: fixed.
Cases: upkeep-11

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Both working machines vanished beside three serving ledger hosts. `up` was 0, and no job showed as stalled.

**Cause.** A snapshot asked five questions in a row, and each waited up to 3.5 s. Together they passed the dashboard's 9 s. Without a leader, nodes were also probed 64 at a time, so 4,096 vanished ones took 98 s in the simulator.

**What failed.** Not waiting again for a leader that has just been silent was kept, but was not enough. Remembering silent nodes too still took 10 s, and was dropped.

**Fix.** `take_snapshot` asks side by side. While no node has answered, 64 more are probed every quarter of a second, one of each machine first. After 2.5 s without any answer, the rest count as down.
The case and its control are right.

**Tests.** `tests/cli/test_dashboard_patience.py` and `tests/simulation/test_vanished_cluster.py`. They replace an expected failure that asked in a row, as the dashboard no longer does.

**Cost.** Without a leader, and with over 640 nodes of which the first 640 are silent, a running one is shown as down. If a few of thousands answer and none leads, the probes still go in slow rounds.
