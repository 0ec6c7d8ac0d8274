# A lone ledger host whose disk is not mounted founds a new ledger

Status: open.
Cases: none

**Found by** independent testing of the operator's tools (model-run), as a lead from reading the code.

**How it shows.** If the data directory is an empty folder, the cluster seems to have no jobs. The nodes keep the jobs' files, and `status` names them. When the disk is back, so are those jobs, and the ones submitted meanwhile are gone. With three hosts the others' logs prevent this.

**Cause.** An empty folder is also how a cluster begins, and the host knows no other machine to ask.

**Options, none built.** A mark beside the cluster file would be on a disk that may be read-only or replaced, and would end the documented fresh start by emptying the data directories. Nodes could refuse a ledger that is not the one they knew, but a client would still submit to it. A data directory *below* the mount point, with systemd's `RequiresMountsFor`, avoids it.

**Test.** `tests/cluster/test_open_ledger_faults.py`, expected to fail.
