# A machine that was started on another cluster's data directory joined this one

Status: open in part.
Cases: a lead

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** The nodes joined, wrote this cluster's files among the other's, and `status` reported the other's jobs as unknown to the ledger, which `delete` would remove.

**Cause.** Nothing in the nodes' folders said whose they were. Only a ledger member checked its own.

**Fix.** A machine notes its cluster's ledger hosts and a fingerprint of its keys (`cluster/belonging.py`). It ends with status 2, before it writes anything, if the directory holds data and shares neither.

| What could name a cluster | Why not, or not alone |
|---|---|
| The keys | They can be replaced, and jobs are kept. |
| The ledger hosts | A backup can be restored on others. |
| A token in the ledger | A machine must start while the ledger is away. A ledger that is founded anew, or restored from an earlier release's backup, would get a new token and lock out its own machines. |

**The first fix locked out the right cluster**, as independent testing (model-run) found. A ledger host without nodes wrote no note, so one start with another cluster's file claimed its directory.
Every machine now writes one. A directory with a ledger and no note is not claimed by a machine that is no ledger host.

**Tests.** `tests/cluster/test_belonging.py`.

**Cost and limits.** A directory that this release has never run on has no note, and is taken; if by the wrong cluster, the right one is told which file to remove. New keys on the same ledger hosts and ports cannot be told from replaced keys, so they count as the same cluster.
A machine that missed both new keys and a move of all ledger hosts is refused; the message names the file to remove.

**Open.** Those two limits. `test_the_directory_of_an_earlier_cluster_on_the_same_hosts_is_refused` is expected to fail.
