# An erased rider leaves three traces

Status: open.
Cases: K30, K31, K32

**Found by** a model's reading of 94699a4e and its manual.

| How it shows | Cause | Remedy, untried |
|---|---|---|
| A label that an earlier release logged stays in the nodes' and the ledger's logs, while `dataset show` says "erasure: complete" (K30). | The upgrade rewrites the records, and leaves the logs. | Remove old node logs, copy SQLite's file afresh, and let each etcd member join anew. Say "pending" until then. |
| A name such as `file-123.csv`, and a filter's labels that ten riders use, reach the ledger and its log (K31). | They are [taken for harmless](the-ledger-kept-names-that-could-be-a-riders.md), which saves tiny jobs a write. | Put every path and label in the job's file. Each job of files then needs two running machines. |
| `erase` leaves the rider's taps in a result's sums (K32). | A result [has no rows to subtract](a-stripped-copy-showed-one-rider.md). | Remove the sums, after which `changes` cannot use that result. Or make them again from the dataset. |

**Tests.** `tests/upgrade/test_open_logs.py` and `tests/cli/test_open_traces.py`, expected to fail. The first writes the release's line into a node's log itself. None shows the ledger's log or a filter's labels.
