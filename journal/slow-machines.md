# Slow and reclaimed machines

How a loaded job leaves a slow machine, and how soon one is named, have changed since: see [dealing ranges](dealing-ranges.md).

## The problem

A slow machine cost far more than a dead one. It is given up only if it falls silent, and gets its block back when it answers again. Every phase but the middle of training waits for every block.
SIGTERM stopped a machine at once, so a spot machine's notice went unused. And a job that lost three machines could stall for its labels, beside an intact input.

Figures are from one computer: machines are network namespaces, each held by its cgroup to 0.45 of a core, on four shared cores. Unless it says otherwise, the job is 101 million nonzeros at rank 32 on eight machines with a shared folder.
**Each case ran once.** The number of exchanges varies from 7 to 11 between runs, which alone moves a time by a tenth.

## Telling that a machine is slow

| Measure | Verdict |
|---|---|
| How late its calls are | Not built. A full link and a large block look the same, and in a shuffle one slow receiver makes every reader late. |
| A fixed piece of work, timed now and then | Not built. It must outlast a container's quota period, and a node's own work would slow it. |
| **The process's processor time over the time in which it had work, times the speed of a brief sum** (`speedometer.py`) | It needs no extra work. It also counts waits for a disk, so it only raises a doubt. |

A doubted machine and three others then keep a thread busy for 0.25 s. Under 40% of their speed it is slow, which the roster records for later leaders.

- At a twentieth, a node did not even answer in time, so it had no figure. A lone late machine is now tried too. That did not help in a node's first job, where it was named after 4.4 s either way.
  Probably it was importing pandas, as [on full links](full-links.md#a-second-look). This was not run again after that was mended.
- One trial was too few. With five machines beside other programs on four cores, 2 of 38 named a sound one, for 10 and 20 s. Four bare processes there failed 3 trials of 640, and never two in a row.
  So a machine must now fail two, which names a slow one about 0.25 s later. The times below are from before that.
- A core that is slow by itself, and time stolen by a hypervisor, should show too. Only quotas were tried.

## What a job does about it

It treats the machine as lost, except that its input and copies can still be read (`moving.py`). That reuses the recovery, so no new way to apply an exchange twice arises.

- **When.** Once staying has cost a quarter of what a move does. The cost is taken from the job's own load: the share that was read, or a quarter if the blocks are stored. Those two quarters were not tuned.
- **A load is cut anew.** The left block must be read again anyway, and eight blocks on seven nodes would take twice as long as seven.
- **A slow leader** stops leading, and a successor takes over at its first refused heartbeat: 0.12 s in the one run that was traced. Its jobs move at once, so that their logs say why.

| One machine of eight, as a multiple of the clean 16 s | Without measuring | Now | The aim |
|---|---|---|---|
| At a fifth from the start | 4.13 | 1.26 | 1.3 |
| The same, and it leads | | 1.22 | 1.3 |
| At a twentieth from the start | Still loading at 5.7 | 1.21 | 1.3 |
| At a fifth from training | 1.57 | **1.53** | 1.3 |
| At a twentieth from training | | **1.71** | 1.3 |

At a twentieth, naming the machine was not enough. The listing still waited 7.9 s for it, so it is now asked only if the data folders' declaration needs it. Then the epoch's first call waited 4.9 s, for a ratio of 1.61, so it is no member unless it may have input.

From training, the move comes within 2 s, and one node then has two blocks: training takes 12 s for 5. **At a fifth that gains nothing,** since `elastic` went on without the late block anyway. Only smaller units can mend that. A job of 7 s gains less, with ratios of 1.3 to 2.2, since naming and moving take as long.

## Late tasks

A `Describe` or `SurveyPiece` that has taken 1 s on a doubted machine is also given to another. This covers a slow mount, which no trial shows.

The same for the shuffle's pieces was wrong. We assumed that two readers cut a piece into the same chunks, which the receipts would tell apart. The simulator cuts them at random, and a block at once refused an overlap.
Now, when only doubted machines still read, a new epoch fences them off, and others go on from the receipts (`late_pieces.py`). Both ran only in the simulator.

## SIGTERM

The machine's nodes enter their incarnations in the roster as leaving, which is a [drain](../docs/operating.md#replacing-a-machine) that ends with the process. A drain by name would outlive a plain restart.

- It waits for two copies elsewhere, not three, so a restart at rest need move nothing.
- A load that is under three quarters read leaves it at once, since it might outlast the grace.
- It leaves the roster after 5 minutes, not at once. Programs that stop a machine and then `forget` it keep working, and a machine that only restarts keeps its place in the triples. It stops counting against the leader's majority at once.
- A replacement of the same name was refused as a twin while the old machine handed over, and the handing over waited for that verdict. The newcomer now waits.
- An erasure [still waits](bugs/an-erasure-ended-while-a-stopped-machine-had-the-rows.md) for its disk.
- It [does not wait](bugs/a-waiting-job-held-up-every-stop.md) for a job that has yet to list its input.

With one machine of eight stopped and replaced every 10 s, the job took 1.63 times as long, with no stall. A quarter of the machines on one notice was run only in the simulator and on loopback, and not timed.

24 names that had vanished without notice cost a job nothing: 6.7 s before and after. They stay in the roster, since only the operator can know that they had no input.

## Lost labels

Beginning the job again would give up its blocks and versions, and fail it if the input had gone meanwhile. Instead the input is shuffled to the same grid, and the dictionaries are taken only if their checksums are the recorded ones (`relabelling.py`).
This ran only in the simulator. A fit of a dataset still waits for the holders, and so does a job that has lost a saved version.

## Sums on each machine and in each zone

The relays already add up exactly the exchanges that a step names, so only their choice changed (`routes.py`). These jobs have 38 million nonzeros and 1.6 MB of shared rows.

| Training | Before | Now |
|---|---|---|
| Four machines of four nodes at 100 Mbit/s, 6 exchanges | 6.3 s, 210 MB | 3.5 s, 53 MB |
| The same on free links, 8 exchanges | 3.3 and 3.5 s | 3.4 to 3.6 s |
| Two zones of four machines, joined by 100 Mbit/s | 8.2 s and 130 MB across, in 11 exchanges | 4.2 s and 30 MB, which is one copy each way |

Sites must be declared with `--zone`. The search's samples are now the larger part: about 10 s and 160 MB across that link, with the blocks' copies.

## Clean runs

With and without measuring in turn, three jobs on each of four clusters, at 38 million nonzeros: 7.0 to 8.6 s with it, and 7.4 to 8.5 s without. The exchanges explain the spread. The one cluster whose logs were kept had no trial.
Nodes on one computer are never measured.

## A second look

By a model that did not write the change. On eight machines over loopback, two got SIGTERM together during an add and two during a fit of the dataset, and were then wiped. Rows and nonzeros matched DuckDB's, and the result verified, also after restarts in turn and three stops of all.

| Test or script | Verdict |
|---|---|
| `tests/cluster/machines.py` starts machines with no grace | It keeps the older tests' abrupt stops, so none is weaker. Few tests on real machines then hand over. |
| `test_lost_replies.py` expects no kernel timeout | That timeout was the bug. The kernel's limit is still required where the caller cannot judge. |
| The simulator measures no speeds by default | Older stories keep their stragglers. But measuring and notices never met a dataset, so its seeds now have them. |
| The uneven script with `--zone` | Only that option is added. Its figures hold only where sites are declared. |

## What is left, and a design for it

One machine of eight killed silently every 4 s still gives no end: 17 epochs in 70 s, none past the load. A silence takes 3 to 4 s to judge, and everybody waits meanwhile. In the order of their gain:

(The first was [built in another way](dealing-ranges.md#the-unit). That made the third needless, since a seventh of a block is refitted in 0.2 s. Of the fourth, only the export is run twice.)

1. **Units smaller than a block.** Let a block be a set of ranges of the long mode's hashes, about eight a node, each with its private rows. A node trains its ranges as one replica and proposes one sum.
   A new epoch then deals the lost or slow node's ranges among all, by their measured speeds: 8/7 for today's 2. Replicas are made anew in each epoch, so no remembered counts move. Private shards, the blocks' files and the manifests' sequences must then be by range. A newcomer gets ranges the same way, when the remaining exchanges outweigh the fetch.
2. **Go on before a silence is judged.** With a second holder of each range, a new epoch costs a tenth of a second, so begin one after 0.75 s of silence without giving the node up. A wrong guess costs that tenth. Tiles of a dataset have such holders already. A load from files needs twins from its first failure, not its third.
3. **Private rows with the second holder.** Send them after each exchange if the link is free, so that a move needs no refit.
4. **Scoring, the last refit and the export** are pure given a pinned step, so `twice_if_late` serves once ranges have two holders. Training must not be raced: an owner keeps the first part that it gets, so a step would have to name the attempt.
5. **Zones.** Draw each searcher's samples within its zone, and put off the copies across the link until training waits. Relays have one level, so a zone sends a sum for every 32 nodes. A second level would make it one.
6. **Other losses** still wait for every block, and the period does not follow an exchange's cost. The comparison of `elastic`, `sync`, `average` and an allreduce should follow those two.
