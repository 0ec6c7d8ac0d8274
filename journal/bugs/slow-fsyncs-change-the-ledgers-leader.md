# With fsyncs of 1.4 s, a command can use up its 30 s

Status: open. It has no expected failure.
Cases: cluster 28

**Found by** [independent testing](a-wrong-bit-in-one-database-split-the-ledger.md) (model-run). Such an fsync outlasts etcd's election timeout, so its leaders change.

No fix was tried. A longer timeout would lengthen every loss of etcd's leader as much, and the promised times of a takeover with it.
