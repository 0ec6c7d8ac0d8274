# Fair shares

## The problem

The queue was first come, first served, and a node took three small jobs. Behind one submitter's 20 middling jobs, another's job of 1.5 s took 64 to 66 s.
Nothing could put the weekly fit first, and `status` gave a place in the queue but no cause. A dataset's drop or erasure has no input, so its size was unknown and it
counted as large: it waited for any large fit, even a stalled one. [The manual](../docs/operating.md#fair-shares) has today's rules.

## Who starts when

`protocol/epochs/fairness.py`. The alternatives here were reasoned about, and not built. The numbers six and three were not tuned.

| Choice | Why | In place of |
|---|---|---|
| When a job starts or ends, its submitter's later jobs go to the back of the line | The line stays one total order, so waits for memory cannot form a circle. With one submitter it is the old order. A job is sent back only by its submitter's earlier jobs, so a finite number of times. | Serving the least recently served first: a stream of new names starves the rest. Sending back only at a start: a newcomer waits for two large jobs, not one. |
| A node has six places, and a submitter gets another while more are free than they have | One submitter gets three, as before. Places stay free for newcomers, so their jobs start at once. | Turns alone: a newcomer waits for a middling job's end. One spare place: the second busy submitter takes it. |
| A job with priority gets nodes as if the others were not there, memory aside | The weekly fit need not wait for an analyst's large fit, and nothing is stopped. | Stopping the running job, which loses its load. |
| A job that three with priority have passed is as urgent as they are | Otherwise a stream of them starves large jobs. | |
| A change without new rows takes no place | A dataset has one change at a time, and a drop or an erasure reserves no memory. | Calling it small, which gives a large dataset's erasure four nodes. |

The simulator's rule of one large job at a time now allows one with priority and one without, and leaves out drops and erasures.

`python -m benchmarks.fair_queue` runs the simulator on 4 machines. One submitter has 20 jobs of 40 exchanges, and 40 jobs of 4 exchanges come within a minute from 50 analysts, of whom
the nth asks 1/n as often as the first. Simulated jobs do not slow each other, so this judges the queue alone. Three seeds give 120 small jobs, so the slowest 1% is nearly the slowest job.

| Small jobs against one alone | Median | Slowest 10% | Slowest 1% | The 20 jobs end in |
|---|---|---|---|---|
| All under one name, which is the old order | 27.2 | 30.4 | 31.3 | 105 s |
| With names | 1.0 | 1.4 | 2.7 | 109 s |
| And a machine without power for 10 s at the peak | 1.1 | 2.2 | 3.1 | 115 s |

## The cores

A small job that starts beside three others has a quarter of each core. [An earlier trial](jobs-side-by-side.md#after-a-long-lull) lowered large jobs' threads for good, and
a stream of small jobs starved them. So now the priority of a thread follows use. Each node adds up every submitter's processor time, with a half-life of 5 s
(`cluster/processes/core_shares.py`). A piece of work runs in a pool of higher priority if its submitter has had no more than the mean, and otherwise in one of lower priority. A submitter who is alone runs as before.
In the long run the shares are equal, and a brief job gets nearly all. Holding work back would also do that, but could look like a stall, and would leave cores idle.

`benchmarks/fair_shares.py` on a local cluster of 2 nodes, on 2 cores of a busy host that the client shared. The small job has about 150,000 nonzeros and takes 1.5 s alone, and each middling one has about 3 million.
It comes 0, 1, 2, 3 and 4 s after them. The rows were run one after another, not alternately.

| Niceness: owed, the rest | Seconds behind the 20 | Median against alone |
|---|---|---|
| 6a687fa, two runs | 66.3, 64.1 | 43 |
| 10, 10: the queue alone | 6.7, 5.7, 4.8, 4.5, 5.3 | 3.8 |
| 2, 10 | 5.3, 4.1, 2.6, 3.3, 2.9 | 2.2 |
| 10, 19 | 5.3, 3.9, 2.7, 2.4, 2.6 | 1.9 |
| 2, 19 | 5.3, 3.3, 2.6, 2.5, 2.1 | 1.8 |
| **7, 19**, and a new name for each run | 3.8, 2.8, 2.2, 2.4, 2.4 | **1.6** |

The last row changes two things, so it does not show that 7 is better. In the rows before it the small job's submitter had just run it alone, and so had used more than the other at first.
That is fair, and it is what an analyst who asks twice in a row sees. We chose 7 and 19 by reasoning: 14 to 1 gives one job four fifths beside three others. At 44 to 1 a thread
that holds the interpreter's lock for 50 ms could stop the event loop for 2 s.

| With `--priority`, on the same nodes | Seconds | Against alone |
|---|---|---|
| A fit of 3.8 s behind the 20 | 6.7, 5.3, 6.1 | 1.6 |
| The same, owed nine tenths in place of four fifths | 7.0, 6.0, 5.4 | 1.5 |
| The small job beside a fit with priority | 2.9, 2.4, 2.6 | 1.8 |

The aim for the weekly fit was 1.3, which thread priorities missed. We guessed that its weight was too low, and it is not that. They now only decide among jobs of one kind.

## Standing still

A thread of any priority takes the interpreter's lock and feeds the event loop, and under a quota with spare cores its priority does nothing. So the threads of a job that is passed now stand still, before
each piece of work, each native call and each file (`giving_way.py`). Jobs with priority pass the rest, and a job passes one of four times its size (`precedence.py`).
Sizes, unlike use, need no names, so this also serves people who share a login. For the same reason only jobs of about one size compete for a node's places.
That relation is symmetric: if small jobs took the places of middling ones without waiting for them, a stream of them would keep those out.

| On the same 2 nodes, behind 20 jobs, against alone: median, worst | Priorities of threads | Standing still | And longer pauses, ended one thread at a time |
|---|---|---|---|
| The fit with priority | 1.6, 1.7 | 1.26, 1.48 | 1.07, 1.19 |
| The small job | 1.6, 2.6; with one login it waited for nearly all | 1.72, 1.96 | 1.55, 1.62, with one login |

Each is of three runs. The last column also has the next two changes, which were not timed by themselves here.

- **Describing files belonged to no job.** Behind a burst of 20, a job's listing took 1.1 s in place of 0.06 s. That request now names its job and size.
- **Allowances on each node failed on many nodes.** At first each node had a token bucket, by which brief jobs could pass even a fit with priority for a fifth of the time. That was fine on 2 nodes. On 24 crowded ones the weekly fit took
  8.8 times as long: each bucket filled while the fit waited for another node, so it met the nodes' pauses one after another. Now all nodes give the same end of each second, by their wall clocks, and nothing passes priority.
  If clocks disagree, the pauses add up again, but each is brief.

With machines in their own network namespaces, real etcd, and one login for all 21 jobs, the small job comes right after the burst:

| Machines | Pauses end together, 30 ms after the small job's last work | One at a time, after 250 ms |
|---|---|---|
| 6 with a quota of 0.4 cores | 4.0 to 4.8 | 3.0 to 3.4 |
| 3 with 0.9 cores | | 1.8, 2.3, 2.6 |

**That misses the aim of 2.** What is left is before the job has nodes: 3 to 5 s to submit and list on the weaker machines, against 0.3 s. The leader was at its quota, starting 20 jobs, and one write to the ledger took 1.6 s.
Letting every listing pass running jobs gained nothing (3.0 and 3.8). Starting the newest job first would break each submitter's order. Not tried: describing one job's files at a time.

## Sharing what is opened

A node keeps the blocks that it has opened (`protocol/windows/shared.py`), and a job that comes during an opening waits for it. Each doubt of the first attempt has a rule:

| Doubt | Rule | In place of |
|---|---|---|
| A stale block | The key has the files and their lists of cancelled rows, which never change | The dataset's version |
| An erased rider in memory | Any sweep of a dataset empties the table, and an erasure waits for a sweep of every node | A message of its own |
| Memory that nobody has reserved | At most a quarter of the node's, and none once the node uses half | Reservations at the leader |
| Writes | The arrays are read-only, so renumbering copies them | Sharing the finished block, which depends on the job's shards |

On 24 nodes a day of 34 million taps opens in 0.4 s of 3.3 s, and a window that is open in none. It serves only the same question on the same range, so small jobs in a crowd, whose nodes vary, often miss.

A job on one day had counted as its whole week, and so waited behind large jobs. It now counts by the record's rows for those days, or with `--where` by a sample of four files (`sizing.py`).
A stored row counts as a quarter of a raw one: four weeks of 400 million taps took 3.6 s from an open window, and 20.7 s from the files with 6a687fa.

## Fifty analysts

`benchmarks/one_dataset.py` on an idle 32-core machine: 24 local nodes, and 8 cores for the clients. Of the questions 70% are of a day (the small jobs), 27% of a week and 3% of four weeks.
6a687fa got just the files of each question. One run each, of 40 to 110 s. With 10 to 34 small jobs, the slowest 1% is nearly the slowest job. Every result had the right total.
Jobs that were given up at the end count with their time so far.

| Riders | Code | `--think` | Jobs an hour | Small jobs against alone: median, slowest 1% | The weekly fit |
|---|---|---|---|---|---|
| 6 million | 6a687fa | 1 | 900 | 7.3, over 10 | Had not begun after 45 s |
| | Token buckets | 1 | 1,890 | 5.2, 8.3 | 8.8 |
| | And every job on all nodes | 1 | 1,080 | 8.5, over 14 | 6.8 |
| | Token buckets | 5 | 1,530 | 1.4, 1.7 | 1.7 |
| | And every job on all nodes | 5 | 1,350 | 1.7, 1.9 | 1.7 |
| 14 million | 6a687fa | 2 | 540 | Over 9.1, over 13 | Not run |
| | d4fb4e7e | 2 | 1,200 | 8.3, over 10 | Not run |
| | d4fb4e7e | 8 | 1,234 | 3.6, 11.4 | **1.10, 1.22** |
| | The same, and a node falls silent | 8 | 1,407 | 2.7, 5.8 | Not run |

The weekly fit meets its aim, at the cost of the small jobs that meet it. **The jobs an hour are 2.2 times the start's, not 3, and the slowest 1% is within 3 times only in the lighter traffic.**
In the other rows the cores are nearly all busy. A day's search takes 1.5 to 2 s on all 24 nodes, which is half of the job and more than the weekly fit's search, and the start pays the same.
Its trials are budgeted in nonzeros, and a day's slices have only two or three each. [That search is now cheaper](searching-short-slices.md). Giving every job all nodes lost because more searchers only add trials.
The one-at-a-time release came after these runs.

## The jobs that are passed

A passed job had 3% of a node for over a minute beside priority, and for ten seconds beside smaller jobs. So beside two to four fits with priority, a job of 8 s took 128 s.
Now it has 3% for three seconds, which is about a small job's time. Its share then rises with a half-life of three seconds, to a sixth beside one fit with priority, and otherwise to a third.
A sixth makes a long weekly fit 1.2 times as long. A fifth would make it 1.25 times, and leave almost no room below 1.3. Several fits with priority already halve each other, so no such aim holds the rest back.
These shares are reasoned and tested against a clock of the test's own. The job of 8 s was not timed again.

A save's time limit had been stretched by the same 3%, so a hung one showed after 11 minutes. Only scoring needs much of a core. So a machine that holds up the writing is again named after 20 s, and one that holds up the scoring after two minutes.
`status` names the job that is being given way to.

## A burst on a weak cluster

Fifty clients at once submitted 2 large, 10 middling and 38 small jobs to 6 machines of 0.4 cores. The machines, etcd and the clients shared three cores of a busy host. One run each:

| | Alone: small, middling, large | The slowest of each in the burst |
|---|---|---|
| 6a687fa | 2.3, 4.2, 6.6 s | 420, 418, 149 s |
| With the shares above | 2.5, 6.0, 6.6 s | 357, 328, 238 s |

So the burst ends sooner than it did, and the large jobs still take 1.6 times as long. But neither row says much about shares. The workers used under half of their quota and the busiest node over four fifths, while the clients took half a core and etcd two thirds of one.
The likely cause is that each waiting client asks the ledger and the leader four times a second, and that each change at the leader has every waiting job go through the whole line. Neither was profiled or changed:
a longer pause eats into the 5 s within which a stall must show. On the same machines a small job behind 20 took 3.7 times as long as alone, which is no better than before.

## What remains

- Nothing here ran on separate machines.
- Every job's first epoch is on all nodes, also for a dataset, whose size the record could tell. So a silent node holds up each new job until it is given up, which took 4 s.
- A small job stops a large one on the nodes that they share, and so nearly everywhere.
- Large jobs take turns by their number, not by their length, and none is interrupted.
- An add with priority still waits for its dataset's earlier changes, which may have none.
- An erasure now runs beside a large fit, with no reservation of memory. The two were not measured together.
- The sums for `anomalies` carry no name. Each takes a turn of its own, and their processor time is in nobody's account.
- A new leader forgets whose turn it was. Each submitter's order survives.
- A thread's priority shares neither the network nor the disks, and only Linux has it.

## Independent testing

A model that did not write the change ran a warm fit of 37 million nonzeros with priority on three local nodes. It ended in 7 s, while another submitter's large fit ran and a third waited.
The leader was then killed with 14 jobs of four submitters running or queued, and all converged.

As second reader: the simulator's rule on large jobs in `checkers/records.py` is looser, as the promise is. It counts only jobs that name inputs. The status line in `test_service.py` is still compared whole.

Another such model made 40 fits of one dataset, with other filters, lists, dates, modes, losses, grids and outages, and after an add, a drop, an erasure, an unloading and a new dataset of the same name.
Each had DuckDB's nonzeros and total, and passed `verify`. Each of the 27 kept blocks that a job took was also opened afresh, and was the same to the byte. Eleven fits in a row under `--memory 1200MB` took the nodes to 648 MB at most.
Beside two to four fits with priority, on a busy host, a job of 8 s took 128 s, and `status` said only `running`. A cancel took 1.1 s and no machine was named slow, but one job was [called stalled](bugs/a-job-that-gave-way-was-called-stalled.md).

As second reader: `test_threads.py` still demands four fifths for priority, within the same 0.02, though no longer against three jobs. `test_large_values.py` still compares the whole record.

## The rules today

- Each submitter's jobs of similar size start in the order of submission, and each runs at most three such jobs on a node. Jobs of about a second go three to a node in all. Smaller jobs get the cores first, but a larger one still gets a third of the time.
- A job with priority gets 97% of each node at first, and five sixths after about 15 s. Beside two or more such jobs, the rest share a third, and `status` says whom they give way to. A job that three of them have passed becomes as urgent as they are.
