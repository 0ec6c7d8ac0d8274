# A machine that was started on another cluster's data directory joined this one

Status: fixed.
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

**An earlier cluster on the same hosts and ports** was still taken, since its cluster file has the same bytes, and new keys are also how keys are replaced.
An id in the cluster file would refuse whoever repeats `cluster init` over the same directories, which keeps the jobs today. So the note also holds the id that etcd drew at the founding.
Only where the keys differ do the nodes wait for the ledger, and the machine ends with 2 if that differs too. A ledger that is founded anew with the same keys locks nobody out.

**Tests.** `tests/cluster/test_belonging.py`. The expected failure called `require_own` with no ledger, and so with the very bytes of replaced keys. `new_keys_on_the_same_hosts...` takes its place, with real machines and both outcomes.

**Cost and limits.** One read of the ledger at each machine's start. A directory that this release has never run on has no note, and is taken; if by the wrong cluster, the right one is told which file to remove. Nothing on it names its cluster.
A lone ledger host that is started with new keys on an earlier cluster's directory *is* that cluster with its keys replaced.
A machine that missed both new keys and a move of all ledger hosts is refused; the message names the file to remove.
