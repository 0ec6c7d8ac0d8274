# After a power cut just after `cluster replace`, the hosts waited for the replaced one

Status: fixed.
Cases: cluster 25

**Found by** a reading of this journal (model-run), which had it as [a limit](../ledger-replacements.md).

**How it showed.** The replacement is committed, and all hosts are killed before they hear of it. At their start they wait for the old host, and the new one waits to found a ledger, until an operator runs `resume`. Real members did so for the 90 s that the test waited.

**Cause.** Hosts learned of a replacement only from each other, or by asking a ledger that serves.

**Fix.** A host also reads it from its own database as it starts. What a database holds was committed, and the value has a checksum. A replacement that is only in the logs, for etcd's 100 ms between commits of its database, still needs `resume`.

**Cost.** One more reading of the database at a machine's start.

**The rest of that case.** No test had crashed an heir between its renames. One now does at each, and found no fault. During a replacement a ledger of three still has two voters, as it has once the old host is dead. The models of restarts still lack replacements, and [no etcd after 3.4](etcd-3-6-needs-a-late-3-5.md) was to be had.

**Tests.** `tests/cluster/test_interrupted_ledger_changes.py`.
