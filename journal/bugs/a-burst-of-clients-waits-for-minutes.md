# Fifty clients at once wait minutes for small jobs on weak machines

Status: fixed. [The leader now serves the clients](../the-leader-serves-the-clients.md): 50 clients get 147 to 300 jobs a minute, where they got 31 to 68.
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

**A further attempt, which was withdrawn** (`experiments/queued_clients_off_the_ledger.patch`). A queued client read the ledger about six times a second. It was made to read nothing while the leader said that it reached the ledger, and that the record was unchanged.
Fifty `fit` commands of 21,800 nonzeros ran on the same kind of cluster. The rows are in the order of the runs, and other work on the host varied much.

| | A job alone, s | The slowest, s | Core-seconds: leader | Clients | etcd |
|---|---|---|---|---|---|
| A first form, which read every 2 s | 2.4 | 93 | 38 | 73 | 41 |
| Before | 1.8 | 135 | 55 | 109 | 90 |
| **No reads** | 6.1 | 195 | 58 | 112 | 62 |
| Before | 2.3 | 172 | 63 | 148 | 125 |
| **No reads** | 2.9 | 143 | 65 | 105 | 67 |

So etcd has less to do, but the burst still takes minutes, and no gain in time is shown. The first form could show a lost ledger after 6 s, and was dropped for that.
In the third run 17 clients showed a stall, and in the fourth one did. Their reasons were not kept.
Independent testing (model-run) then paused the ledger for 8 s, and later killed it. The leader had learned to be patient, so a queued client went on saying `queued`. A hidden stall is worse than a busy ledger.

**Test.** `tests/simulation/test_long_queue.py` had the expected failure, and now passes. `tests/simulation/test_job_service.py` has a crowd that leaves the ledger alone, and the stalls that must still show.
