# An upload went on after its job was deleted

Status: fixed.
Cases: a later lead

**Found by** independent testing of the core under faults (model-run).

**How it showed.** A slowed client of 600 files sent them all after `delete`, for 46 s, and they stayed on the nodes for 15 s more. They did go, and the client did say `job ID was deleted`.

**Cause.** The client looked at its record once a minute, to renew it. Nodes sweep when the catalog changes and once a minute, and the deletion's sweep was over.

**Fix.** The client reads its record every 2 s while it sends. When it finds the job deleted it nudges the leader, which has the nodes sweep again. The same client now ended after 2.5 s, and no file was left.
Each look gives up after 2 s, so that it never counts as a stall. It costs the ledger one read. What a killed client leaves, or a write that was still under way, goes with the minute's sweep.

Refusing such files at the nodes was weighed. A node learns only of jobs whose files it has, so each first file would wait for the leader.

**Test.** The last two in `tests/simulation/test_deleting.py`.
