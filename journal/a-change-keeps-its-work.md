# A change keeps its work when a machine is lost or left

## The problem

A model-run check of `94699a4e` on 512 nodes found three things (S1, S2 and S4).

- A failure late in an add repeated nearly all of it: 35 s again, where a clean add took 14.
- After 41 s of an erasure, work was moved off a slow machine. It began again, and took 61 s more.
- Each change that ran without one machine wrote all its files away from their homes: 2,799 and 7,214 of them. The next week's write took 8.5 s, against 3.5.

There were five causes, and each alone was enough to lose most of the work.

| Cause | Now |
|---|---|
| A change cut equal ranges among the workers that it had. With one machine less, every range was another. | It cuts them among all homes, while two thirds of those can work. The ranges of an absent home go to the idlest nodes, and if possible to its replica holders, which have its files. |
| A lost range needs rows from every file, so all were read again. | Between machines, an add's readers keep their chunks from the first epoch. Only the lost machine's pieces are read again. |
| A range's writing ended with the epoch, and had used up the range's rows. Each epoch's claim ended the last, whose files were then removed. | The writing goes on through the change of epoch. A job's earlier folders stay until its last claim ends. |
| A refresh began again at any loss between the write and the commit. | The commit goes on with the next epoch's nodes, if they have every new file. Otherwise, or under a new leader, the job goes back to its add, and finds the written ranges there. |
| Where input lay on two machines' own disks, the rows of an interrupted epoch could not be judged, and were all read again. Each copy has a change time of its own. | Such rows travel with their file's digest, which any copy must give again. |

## Why a kept range is right

A range's outcome depends on its rows, the plan, and the stored files that it meets. A node hands an earlier outcome out only if the plan has the same checksum, the files have the same names, and its folder is still open. Otherwise the rows are sent again.

- Its copies may have been lost since, so the coordinator asks the disks for them, and counts only those that are synced on nodes of its own epoch.
- The checks of rows run on kept outcomes as on new ones. If one fails, the claim is ended, so that the repeat uses nothing of the failed attempt.
- An add's rows are known by a checksum of its list of files, its columns and its options. So a refresh that lists its files again, and finds others, uses none of them.
- A save that is under way turns to the new epoch's replica holders. With the old ones it would wait for a paused machine for ever.

## When a change leaves a slow machine

The others go on writing through a move, so a move costs only the slow machine's own ranges. While ranges are written, the coordinator asks a few nodes how long a range takes, and the slow ones how far they are. It moves if their rest would take longer than a new epoch and the writing elsewhere. After the write it never moves.

An erasure has no rows to send, so the weeks of an absent home's range go to different nodes. That makes no more files, since a file has one week anyway.

This is an estimate. A node reports its progress in steps of up to 8 million rows, so one that turns slow just before its end may be left in vain. That costs an epoch and one week of a range in an erasure, or one range in an add.

## Not taken

| Option | Why not |
|---|---|
| Keep the rows, and write every range again | The lost ranges take as long as any, so it seems free. But the nodes that take them would write two, and all disks would write everything twice. |
| Keep one claim, and put the epoch in the files' names | A ledger that has gone back gives an epoch's number out again, and no two files may have one name. |
| Have the coordinator remember the replies | A new leader would have none, and they arrive only when the slowest of a group has ended. |
| Let the slow machine and another race | It needs no estimate. But an add's second writer needs the rows, and a shuffle's destinations are fixed for an epoch. |
| Cut an absent home's range finer in an add too | The grid has equal ranges only. So a node with two ranges needs twice the time for them. |

## On real processes

Nine machines of one node were network namespaces with 0.35 of a core each, on a computer that others used too. A week has 34 million keyed taps. **Each figure is of one run**, and two clean refreshes took 10.1 and 14.9 s. A lost machine is a ninth of this cluster, so its share is large. Every refresh's total equalled the generator's.

| Seconds | `94699a4e` | Now |
|---|---|---|
| A refresh of two weeks | 9.8 | 10.1 and 14.9 |
| A worker is lost in the shuffle | 21.8 | 13.8 |
| Late in the write | 17.7 | 15.9 |
| While the window is opened | 23.3 | 14.4 |
| The leader is lost in the write | 22.9 | 18.6 |
| Each input file is on two machines' own disks | | 9.2 |
| One of those is lost late in the write | | 15.4 |
| An erasure of 2,000 riders from three weeks | 16.7 | 16.8 |
| A machine is lost after 7 s | 36.9 | 27.7 |
| One falls to a tenth of its speed after 7 s | 51.0 | 31.9 |

The two releases did not alternate, and the erasures ran before their search was kept.

**The aim of 4 s for a lost machine is not shown.** Here a loss costs 4 to 8 s over the quicker clean run. For the worker that was lost in the write, 1 to 1.7 s went to noticing it, 0.3 to the new epoch, 1.2 to sending its rows and 2.0 to writing its range. The fit then lost 0.9 s for want of a head start, and 0.6 to an assignment. These steps follow one another, and none shrinks with the number of machines, since one node still writes a whole range. We have not run it among 64 machines.

A machine that fell to a tenth of its speed in a refresh's write was left only after 13 s, since its trial was awaited without a limit. A change that writes now has training's limit. The move then came after 7 s, and the refresh took 19.0 s, against 25.4.

### Fitting on the homes' ranges too

After such an add, the fit cuts the dataset for the nodes that are left, and so opens no block ahead. `experiments/fitting_on_the_homes_ranges.patch` has a warm refresh keep the add's ranges. With one of 20 machines of two nodes lost, the window then loaded in 2.9 and 3.3 s, against 3.9. But the nodes with two blocks set off an assignment, which took 2.1 and 2.5 s. It may gain among hundreds of nodes, where a warm fit puts assignments off. We could not measure that.

## Wrong guesses

- We expected that keeping the writes would be enough for a refresh. It begins again as `queued`, and the nodes take that for a job that has let go of them. It now stays under way.
- The first request for a range's progress had the name of an existing one. Direct calls worked, and only a seed with a narrow tree failed.
- Two weeks of one range can go to one node, which the head start of the window did not expect. Two of 200 seeds found it.
- A week can also go to a node without a range, which was not given the plan. No seed showed that, since small plans travel in the requests.

## What it costs

- An add's readers hold their chunks until the fit is loaded, if those take under a twentieth of a node's memory, and otherwise until it begins.
- While a machine is away, a few nodes write two ranges. In a cluster of three to eight nodes that can double the write, where a new cut added an eighth to a half. It spares the move of every file.
- What lost ranges had written stays on the disks until the change ends. After 32 epochs it begins afresh.
- The dataset's record has `earlier_folders`, and the job's `rewrites`. Both have defaults.
- An erasure's search for its labels is kept only where it has ended.
- Copies that every machine has on its own disk, and files of over 256 MB, are still read again after a failure.

## Tests

`tests/simulation/test_kept_work.py` loses a worker or the leader at seven moments of an add, an erasure and a refresh, and demands that no other range is written twice. It also has the slow machines, the homes, the paused replica holders, and three reasons not to use what was kept. Turning off the open folders, the homes, the kept chunks, the digests or the turn to new replica holders each fails one of them. 520 seeds of random faults on datasets pass.
