# Fifty clients at once wait minutes for small jobs on weak machines

Status: open. It has no expected failure, since what is left is processor time.
Cases: cluster 21

**Found** in the project's own [measurement](../fair-shares.md#a-burst-on-a-weak-cluster), which named two suspects. Both were now tried, with 50 clients and small jobs on six one-node machines. They shared three cores with etcd and the clients, without quotas.
A job alone took 0.9 to 1.3 s. Under `py-spy`, a fifth of the leader's samples were in `Allocation.take`, which every waiting job called at every change.

| One run each, unless two are given | The slowest job, s | Core-seconds: leader | Clients | etcd |
|---|---|---|---|---|
| Before | 52.1, 49.5 | 24.2, 25.4 | 14.8, 16.3 | 17.3, 18.9 |
| **Jobs far back in the line ask at most once in 0.25 to 1 s** | 48.4 | 22.6 | 15.2 | 17.1 |
| Also, queued clients look every 0.75 s (`experiments/rarer_looks_in_the_queue.patch`) | 47.7 | 22.9 | 12.9 | 16.5 |

The first was kept. In `tests/simulation/test_long_queue.py` it makes 1,810 calls for 5,760. The second gains too little for half a second of the time in which a stall must show.

So neither suspect explains much. Here the cores were full, and the burst took as long as its jobs would in a row. The first measurement's quotas of 0.4 of a core, under which the leader was the limit, were not repeated.
