# Jobs side by side

## The problem

One job at a time held the whole cluster. A one-second fit waited 36 s behind a large one, a tensor of 3,000 entries opened an epoch on
every node, and so any machine's failure ended its epoch. The aim, for ten analysts beside the weekly fit on 64 machines: three times the jobs an
hour, the slowest 1% of small jobs within twice their time alone, and the weekly fit within 1.3 times.

The first sections are of the first design. [Where the time went](#where-the-time-went) replaced its fifth, its lull and its choice of nodes.
[Fair shares](fair-shares.md) replaced the order among submitters, and the equal priority of all threads.

## What was built

Nodes already kept a session for each job, and each job had a coordinator. So only the choice of an epoch's nodes changed: `allocation.py` replaces
the turn. [The rules](../docs/operating.md#the-queue) have these reasons. Their numbers are reasoned, and none was tuned.

| Choice | Why | What it costs |
|---|---|---|
| A lone job gets as many workers as it had blocks before | Nothing that runs alone is slower. A lone large job goes on in its first epoch. | A middling job that starts alone takes every node, and the next ones share with it. |
| In company, 2 million rows a node, and 8 nodes for the search | With fewer than 8 searchers a search takes more generations, and more of them mostly add work. | Fewer trials than the same job gets alone |
| Large jobs run one at a time | Two on the same nodes each take twice as long, and hold both tensors in memory. | |
| A large job leaves a fifth of the nodes to small jobs that are there | Its steps wait for any node that it shares. Four fifths cost at most 1.25 times. | It pays that for its whole run, even if the others end at once. |
| Only jobs that are there count as company | A memory of recent jobs would take machines from a weekly fit that follows a trial run. | A large job that starts in a lull takes every node, and later small jobs slow it. |
| Memory is reserved by the check that already refused jobs | Only the survey knows the labels. A bound from the rows alone is about 13 kB a row at rank 32. | A job that must wait has surveyed in vain. If the exact count of labels does not fit beside others, it loses its load. |
| A job that would stall on its share tries all nodes first | One rule covers memory, full disks, lost mounts and hung reads. | It then keeps all of them. |

Running jobs are never shrunk or moved for a newcomer. That would need an epoch and copies of blocks, which take longer than a small job does.

## Sharing against dividing

The other way is to give a large job every node always (`experiments/large_job_on_every_node.patch`). On 64 machines it served the small jobs no better, and the weekly
fit took 29.0 s in place of 18.8: one busy node halves the pace of every step that waits for all. So we divide.

## Measurements

`benchmarks/analysts.py --seconds 45` at dbd24c6, on 64 one-core machines with an 8-core client. The weekly input has 5 million riders. One run each, on the same machines,
and every answer was right. The kill is of one node's process while the weekly fit is there, for 10 s.

| | 56597c8 | With a kill | Dividing | With a kill | Sharing |
|---|---|---|---|---|---|
| Jobs | 16 | 20 | 80 | 71 | 83 |
| Jobs an hour | 480 | 800 | 6,080 | 5,280 | 6,160 |
| Small jobs against alone: median | 18.6 | 17.6 | 1.19 | 1.69 | 1.15 |
| The slowest 1% of them | 28.0 | 26.0 | 4.5 | 4.2 | 3.9 |
| The weekly fit's seconds alone | 21.5 | 20.6 | 11.7 | 11.7 | 10.9 |
| The same, in company | 54.0 | 58.6 | 18.8 | 27.3 | 29.0 |

The jobs an hour meet the aim; now the analysts' own pace limits them. The slowest 1%, which among 70 jobs is nearly the slowest job, and the weekly fit (1.6 times) miss it.
We had not yet traced why, and expected 1.25 from the fifth of the nodes; the input lies on all 64 disks, so every node still reads for the weekly fit, which may be the rest.

Before that, we ran it with `--scale 0.1 --inputs 40 --seconds 40 --think 3`, on a local cluster of 8 nodes on 8 cores of a busy host. The weekly input has 44 million
nonzeros. One run each, with few jobs, so the slowest 1% is the slowest job. Every answer was right.

| | 56597c8 | Side by side |
|---|---|---|
| Jobs | 12 | 17 |
| Jobs an hour | 630 | 900 |
| The same, while the weekly fit was there | 347 | 1,197 |
| Small jobs against alone: median, slowest | 5.4, 11.2 | 4.2, 5.4 |
| The weekly fit against alone | 2.1 | 3.1 |

Ten analysts saturate 8 cores, so this shows only that waiting moves from the small jobs to the weekly fit.

## What went wrong first

Ten uploaded jobs of 3,000 nonzeros, submitted together to 40 local nodes, showed three mistakes. With all mended the slowest took 2.4 s in place of 3.2 s, in one noisy run each.

- **Strict order cost an epoch.** A job would not pass an earlier one that had not yet asked for nodes, so 7 of 10 opened an epoch on all 40 first.
  Now only a job that was refused holds up later small ones, and none does.
- **Four workers meant 6 to 10 machines**, since an upload's five files went to five nodes, which all had to read. Small files now stay together, and
  their holders are preferred as workers: 4 or 5 machines.
- **The leader is the busiest node.** It used 1.9 core-seconds and a worker 0.4. It now counts as busy, and used 1.1. About 0.1 core-seconds a job
  would limit a cluster to roughly ten jobs a second.

Holding each of 40 local nodes to 0.15 of a core by signals was meant to stand in for separate machines. The signals took more processor time than the
jobs, a tiny job took 9 s alone and 54 s in company, and the run was not repeated after the three fixes.

Each write that changed what a job keeps had every node list the folders of all its stored jobs. That was found by reading; nodes now skip those that are unchanged.

## Checks

The simulator's older tests count every job as large, so they tell the same stories as before. `test_side_by_side.py` has the rules as scenarios, a planted bug that
only two jobs at once can show, and 120 seeds with three to five jobs under random faults. One of those found a job sized by a record older than its layout.
Of 1,380 further seeds, one failed: in seed 1000000934 a leader that no node can call keeps its lease, and the one job left, which has all usable nodes, stayed stalled. Such a leader now lets its lease go.

## Where the time went

The benchmark now reads every job's trace. For that, nodes had to keep the spans of more than four jobs. All runs below are `--inputs 50 --seconds 40` on 64 one-core machines
with an 8-core client, one run each, and every answer was right. Other work made the fits faster between the commits, so each column is against its own times alone.

| | A fifth left (cc7f290) | And room in a lull (92009ed) | Half left, and no spilling (cac0b27, two constants changed) |
|---|---|---|---|
| Jobs an hour | 4,410 | 4,230 | 6,120 |
| Small jobs against alone: median, slowest 1% | 1.37, 6.3 | 1.60, 5.4 | 1.36, 2.8 |
| The weekly fit's seconds: alone, in company | 11.2, 31.4 | 11.4, 38.4 | 9.1, 17.8 |
| Its workers | 52 | 52 | 32 |

| Suspect | Found |
|---|---|
| Ten clients on one machine | No. It was under 10% busy. |
| The queue | No. No job shown in the tables waited. |
| Listing on all nodes | Only the weekly fit does that: 1.0 s against 0.2 s alone. |
| The leader's core | No. It was about 40% busy. |
| Ledger writes | 0.5 to 0.7 s a small job against 0.25 s alone, partly beside other work. |
| Too few nodes left | **The main cause.** From their phases, the analysts kept about 26 cores busy, and had 12. They spilled onto the weekly fit's nodes, where a small job took five to six times as long, and so did the weekly fit's load or training. |
| The ledger's hosts | **The second.** On one of them the weekly fit's reading got 1.5 core-seconds in 4.3 s, and the shuffle ended when that did. Small jobs that shared no node took 2.5 times as long; we infer that they ran there. |
| Too narrow a search | At rank 16 a search has 40 trials. Six searchers needed 1.8 to 2.6 s for what 32 did in 1.0. |

Our guess, the reading on all 64 disks, was a small part. So was the lull: in these runs the weekly fit always met small jobs when it started.

| Change | Why | What it costs |
|---|---|---|
| A large job leaves twice what small jobs lately kept busy, up to half | A fixed part is too little of 64 nodes and far too much of 512. | The weekly fit trained in 4.8 s on half the nodes, against 2.8 s. |
| Jobs that ran side by side count for 30 s | A lull between analysts' jobs is no sign that they have gone. One trial run before a weekly fit still takes nothing from it. | A large job just after a busy spell gets fewer nodes, perhaps in vain. |
| Small jobs go three to a node before they use a large job's | One shared node slows all of the large job. | The third job on a node |
| The leader and each ledger host count as two jobs, and a waiting client reads the ledger at most four times a second | See above. Each such read is a commit. | A client learns of a stall up to 0.25 s later. |
| A search gets the nodes that end it in its fewest generations | The same work in less time | More nodes for each job, so more are shared. |
| Copies stay off nodes that only read for a job | Or the weekly fit's blocks are written to the small jobs' disks. | Fewer disks take them. |

These rules together (d193f23) were not timed on separate machines. The last column above has only the half and the end of spilling, and misses both targets.
We expect the weekly fit to miss 1.3 still: on half the nodes its training alone adds 0.2, and its search took 1.8 s longer beside its block copies.

### After a long lull

A large job that really is alone takes every node, and cannot give any back: with a block on each node, a fifth fewer nodes would double its steps. Small jobs that come then share.
We tried giving them priority, by running a large job's threads at the lowest (`experiments/small_jobs_first.patch`). Two nodes on a core each, 7.5 million nonzeros beside jobs of 90,000; one noisy run each:

| Against alone | Equal priority | Small jobs first |
|---|---|---|
| Small jobs 2 s apart: their median, the large job | 1.5, 1.6 | 0.8, 1.2 |
| Small jobs without a pause | 1.4, 2.3 | 0.9, 5.5 |

Priority is better for a few small jobs, but a steady stream starves the large one. So they share equally.

## Sums and ranks

The sums for `anomalies` borrow a share from the leader, and renew it. Running them on the leader would have needed no loan, but up to 16 MB would pass through it, and its loss would end them.
A large sum now waits for a large job, which it did not before. With a sum in each crowded seed, seed 1003200076 gave a wrong one: a new leader listed the nodes before it had read the roster,
so the sum left out the other machines' files. That was older than the loans, and is mended.

A job's ranks are searched side by side, and still train in turn. [Several ranks](several-ranks.md#against-a-job-for-each-rank) has what that costs.

## Order

The fault tests had allowed 2 s in "jobs start in order", since jobs that got their nodes together wrote so in any order. A turn is now a write of its own, sent after the one before has landed,
and the rule has no slack. That costs each job one write. A new leader also scans the ledger before it starts any job.

Seeds 2011470 and 2012892 of 3c045e6 showed two large jobs at work under one leader. It had read one as queued just before the last leader started it, and so left it saying `loading`.
The write that raises an epoch now looks at the term that it finds.
