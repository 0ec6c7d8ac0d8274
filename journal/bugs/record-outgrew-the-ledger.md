# A job's record, its list of files and the roster outgrew the ledger on a large cluster

Status: fixed.
Cases: design-2, design-1

**Found by** independent reading of the design (model-run), by calculation, and then shown with 4,096 owners and twelve ranks: after six minutes the job failed as bad input, and was told to use "fewer, larger files". It had one. With one machine's mount missing, 700 files were too many on 512 machines.

**Cause.** One value holds what grows with the cluster and the input. It was capped at 1 MB, and checked only by whoever happened to write it.

**Fix.** A value may have 10 MB, and etcd is started to accept that. A job's blocks and shards are bounded so that its record fits at its largest, and uploads are checked at submission. [The options and the sizes](../large-ledger-values.md).

With only our own cap raised, SQLite passed and etcd answered "received message larger than max (7033583 vs. 2097152)". Its `--max-request-bytes` had to follow.

**Test.** tests/cluster/test_large_values.py, on SQLite and on three members of etcd. All of its sizes were refused before.

**Cost.** With twelve ranks a job has at most 14,835 blocks. A ledger host must be upgraded before such a value can be written.
