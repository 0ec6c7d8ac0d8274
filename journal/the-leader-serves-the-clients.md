# The leader serves the clients

Clients used to swap their records in the ledger, and poll it. With 200 clients a job cost thousands of ledger calls, and almost none ended. Now clients submit to the leader, which commits in batches and tells them of changes. [The design](../docs/design.md#clients) has the protocol.

## Choices

- **The leader keeps a copy of the records** (`core/mirror.py`). Every write of a job or a dataset also changes one key, `head`. One read of that key vouches for all reads that wait. So an answer is never stale, and a silent ledger shows. [An earlier attempt](bugs/a-burst-of-clients-waits-for-minutes.md) hid that stall.
- **Other writers set `head` without comparing it.** A swap would starve a distant client behind a busy leader.
- **A client uses the ledger itself** while no leader vouches for it, no node runs, or a write is 10 s overdue. The bound on the queue was not enforced then, which [is mended](bugs/a-long-queue-under-faults.md).
- **A deleted job is an id on a page for its hour.** A node deletes files only for such an id. A watermark was rejected: after the ledger has gone back, it would cover jobs that were only lost. A tombstone that goes once all nodes have swept was rejected too, since an old disk can return.
- **An ended job with all its copies is settled**, and costs nothing until it is written or the nodes change. Sweeps carry only what has changed.
- **A job's end no longer runs the garbage collector.** It gets 0.5% of the time, unless memory has grown by 64 MB.

Two faults came to light. Two of 200 clients drew the same id in one second, and got one job. And a candidate's stale "does not lead" could outlive its election.

## Measurements

`fe49e0b7` and `3fbee65d` ran alternately, three times each. A cluster had four one-node machines and three etcd members, and shared 8 cores of an AMD EPYC VM with its clients. Four clusters ran side by side, and the host was busy in the first two rounds. The later commit also has other savings for tiny jobs.

| Clients | Jobs a minute, before | After | Median after, s | Slowest 1% after, s |
|---|---|---|---|---|
| 10, for 20 s | 99, 117, 102 | 246, 297, 369 | 2.1, 1.8, 1.4 | 4.7, 2.9, 3.0 |
| 50, for 45 s | 31, 68, 43 | 147, 280, 300 | 15.3, 9.0, 8.8 | 32.4, 17.9, 16.3 |
| 200, for 45 s | 0, 8, 0 | 84, 184 | 40.7, 38.1 | 65.1, 54.7 |
| 200, leader killed | 9, 36, 25 | 61, 153 | | |

The output of one later run in each of the last two rows was lost to a time limit. With 200 clients a job took 14 to 20 reads and 12 to 14 writes of the ledger. Before, it took 2,538 to 8,102 and 1,162 to 3,189.

The runs with 200 clients and no kill reported one flaw each, as did all earlier ones. Its text was not kept; probably jobs were unfinished when the run was cut. `benchmarks/many_clients.py`, which waits for all, checked 273 answers of 200 clients and found none wrong.

## Targets that are missed or not shown

- **200 clients should get 0.9 of the best rate.** They got 0.34 and 0.62 over the whole run, of which 15 s were their start. Afterwards the second run ended 41 to 53 jobs in each 10 s, against 50 for 10 clients.
- **A killed leader should pause nobody for over 5 s.** The longest stalls were 24 s and 10.2 s. The cause is unproven. All clients connect again at once, and a new leader reads every kept record and counts its copies.
- **A burst of 200** was accepted in 7.9, 3.8 and 2.9 s, and before not within 45 s. Only the run on the quiet host met the target. `Cluster()` now connects when it is opened, so these times leave that out.
- **A history of 100,000 deleted jobs** is not measured. Writing and deleting it did not end in 15 minutes on four shared cores. In the simulator a history costs an idle leader no listing, and a node no question.

The two-minute audit, `status` and a takeover still grow with the jobs that are kept.
