# Nodes that pay, and tiny jobs

## The problem

Every fit got a block for each 5,000 rows, so on most clusters every node. On 499 machines, 11 million nonzeros [trained on 498](raw-taps-on-499-machines.md#the-runs).
A fit of 100,000 rows at rank 4 grew slower with each machine. These are medians of six such fits of a dataset, on one-node machines that share four cores, with etcd:

| Machines | Seconds | Core-seconds | Of those, the leader's event loop |
|---|---|---|---|
| 4 | 0.64 | 1.24 | 0.17 |
| 8 | 0.90 | 2.43 | 0.23 |
| 16 | 1.91 | 6.07 | 0.40 |

So a further node cost the leader 19 ms, and the nodes' messages grew with their square. The same fit also saved each of its stages: its states, its layout, each generation of its search, and the third copies' holders.
The least that it needs is four writes to the ledger (accepted, started, its list of files, ended), and one fsync for each copy of its three files.

## The number of nodes

A fit on n nodes takes about `rows / n + n × cost`, which is least at `√(rows / cost)`. A row takes 0.3 to 2 µs, and a node 3 to 19 ms, so we put the cost at 10,000 rows.
That gives 17 nodes for 3 million rows and 55 for 30 million. From 400 million on, a node gets 2 million rows, as large jobs did before. **The constant is reasoned from those figures, and was not tuned or timed on separate machines.**
Other losses count eight times, ranks above 32 in proportion, and a wide tensor or a job that has stalled on its share is spread as before. So is an add, since a dataset should lie on all disks.

A dataset's record tells a fit's rows. So a fit that is not large takes its share before its first epoch, and never opens another node. A filter on over a few million rows still needs its sample first.

## Tiny jobs

| Option | Outcome |
|---|---|
| One node for everything | Not built. The search is over half of the work, so a lone job would have been slower than before. |
| Four blocks on four nodes | 66 copies of files, and 20 times the requests in training |
| **One block, and a search on up to four idle nodes** | A searcher needs only a sample. Under load no node is idle, and the job keeps to one. |

For its first 3 s, a tiny job's coordinator changes its own copy of the record, and sends the changes with the next write (`epochs/deferral.py`). Its search's models stay in memory, and it saves no version but the last.
A rule of "ten times the last save" would have saved after 0.3 s, and the more often the busier the cluster was. Other jobs save each generation as before.

The list of a dataset's files now reaches the ledger before the options that were completed from that version. A new coordinator that finds the one without the other pins the dataset again, and discards what nodes have loaded.

## Fsyncs

A new file in a new folder takes four fsyncs. With one block that left 27 for three copies of three files.

| Option | Fsyncs | Why not |
|---|---|---|
| Sync everything once, at the end | 21 | |
| One file for each holder, with the labels and the rows | 12, and 12 more with a filter's file | Every reader, the repair and the export would need to know of parts. |
| **A write-ahead log for small files** (`cluster/storage/write_log.py`) | 9, and 3 more with a filter's file | |

The first two counts are by reading. On four machines with etcd, one traced fit made 9 fsyncs and 4 writes to the ledger. With a filter it made 12 and **6, which misses the aim of 5**.
The tests count nine files for a job, and one fsync for a file. Making the log takes a node one more, and a checkpoint two, after 16 MB or ten minutes.
A checkpoint calls `syncfs`, which also flushes other programs' writes. We have not measured that beside a large job.

**What went wrong.** The log first lay beside `files/`. A test for riders' labels found them there, and it was right: removing a copied folder's files would have missed them.

## Results

Ten clients ran 30 or 40 such fits on four machines. The host was busy, and all processes shared four cores. Old and new ran in turn.

| | `fe49e0b7`, three runs | Now, two runs |
|---|---|---|
| Jobs a minute | 112, 117, 86 | 293, 246 |
| Median seconds | 5.2, 5.1, 6.9 | 1.9, 2.2 |
| The nodes' core-seconds a job | 1.43, 1.30, 1.37 | 0.60, 0.61 |

| One client, one run each | `fe49e0b7` | Now |
|---|---|---|
| Seconds on 4 machines; on 16 | 0.57; 1.68 | 0.48; 0.47 |
| Core-seconds on 4 machines; on 16 | 1.19; 5.44 | 0.77; 1.08 |

Core-seconds include the idle nodes' heartbeats. The fit was 0.38328 in every run. The parts were not timed one by one, and other changes of the same day are in these figures.
With six clients for 45 s, while machines and a ledger host were killed, emptied and rolled back and the dataset changed, all 130 results were right.

## What is left

- Most of the remaining time is the search's four trials.
- In the simulator a tiny fit makes 93 requests on 8 machines and 592 on 500. Of those, 482 are listings of folders, which we believe come from the repair's count of the job's copies.
- A fit of files lists them on every machine, and opens all nodes for that.

## The rules today

- A fit gets only the nodes that make it faster: about 17 for 3 million rows, 55 for 30 million, and one for every 2 million from 400 million on. Higher ranks and other losses get more, and `--grid` sets the number.
- Toward a large job, a dataset's rows count a quarter, and a fit without its long mode goes by its cells instead.
- A Poisson fit of one rank is **tiny** below 500,000 rows at rank 16, or 250,000 at rank 32. It runs on one node, and searches on up to four that are idle.

## Cases that the manual leaves out

- For its first 3 s a tiny fit shows as `loading`.
