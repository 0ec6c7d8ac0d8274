# Fair shares

## The problem

The queue was first come, first served, and a node took three small jobs. Behind one submitter's 20 middling jobs, another's job of 1.5 s took 64 to 66 s.
Nothing could put the weekly fit first, and `status` gave a place in the queue but no cause. A dataset's drop or erasure has no input, so its size was unknown and it
counted as large: it waited for any large fit, even a stalled one. [The manual](../docs/promises.md#fair-shares) has today's rules.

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

The aim for the weekly fit was 1.3, and is missed. We guessed that its weight was too low, and it is not that. The next suspect is work that no thread's priority reaches:
the event loops, and the leader's listing of 20 jobs, which on two nodes is much of the whole. That was not traced.

## Sharing what is opened: not built

`experiments/shared_windows.patch` keeps each opened block for the next job that asks the same. On a dataset of 6.8 million taps at rank 8, on the same nodes, opening fell from 0.24 s
to none, and the job from 2.5 s to 2.25 to 2.4 s, with the same nonzeros and fit. The search took 1.8 s. So the gain was a tenth at most, and only for the same window, modes, filters, loss and grid.
It may be more for a large warm fit, which has no search. To be safe it needs:

- A key with the dataset's version, and an erasure that empties every node's cache before it counts as done, also on a node that was away.
- An owner for the memory. `Opened.claim` and a spilled block's pages belong to the first job's pool, and the leader's reservations know nothing of a cache.
- Indices that nobody writes. `renumbered` overwrites them unless they are read-only, and then it copies them, so little memory is saved unless the finished block is what is shared.

## What remains

- Nothing here ran on separate machines, or with 50 real clients on a dataset. The jobs an hour were not measured. The analysts of `benchmarks/analysts.py` all have one name, and its weekly fit has no priority.
- People who share a login, and give no `--submitter`, still wait for each other as before.
- Large jobs take turns by their number, not by their length, and none is interrupted.
- An add with priority still waits for its dataset's earlier changes, which may have none.
- An erasure now runs beside a large fit, with no reservation of memory. The two were not measured together.
- The sums for `anomalies` carry no name. Each takes a turn of its own, and their processor time, like that of exports and of packing files, is in nobody's account.
- A new leader forgets whose turn it was. Each submitter's order survives.
- A thread's priority shares neither the network nor the disks, and only Linux has it.

## Independent testing

A model that did not write the change ran a warm fit of 37 million nonzeros with priority on three local nodes. It ended in 7 s, while another submitter's large fit ran and a third waited.
The leader was then killed with 14 jobs of four submitters running or queued, and all converged.

As second reader: the simulator's rule on large jobs in `checkers/records.py` is looser, as the promise is. It counts only jobs that name inputs. The status line in `test_service.py` is still compared whole.
