# Machines that go and come

## The problem

With one machine of eight killed silently and replaced every 4 s, a job never left its load. A silence took 3 to 4 s to judge, and a lost block cost a whole reading and then one node's sorting.
Machines that joined a load got no work, a slow machine had to read its own files, and a lost version needed the operator.

Figures are from one crowded computer. Machines are network namespaces of 0.45 of a core. Unless it says otherwise, the job is 101 million nonzeros at rank 32 from a shared folder.
Its clean time wandered from 15.7 to 21 s with the computer's other work, and **nearly every case ran once**, so a ratio is good to about a fifth.

## The result

| As a multiple of the clean time | Now | The aim |
|---|---|---|
| One of eight replaced every 4 s | **No end in 4.6.** It loads, searches and trains, but slowly. | 2 |
| The same, a dataset of 60 million taps at rank 64 | **6.2** | 2 |
| The same, 150 million taps | **No end in 50 s, twice.** Once it ended in 42 s, and was verified. The dataset [is kept, narrowly](#what-really-limited-the-repair). | |
| Every 8 s: tidy files; 60 million raw taps; that smaller dataset | 2.06; 1.82; 1.58. The last two were verified. | |
| A quarter stopped together, in the shuffle; the search; training | **1.35; 1.35;** 1.13 | 1.3 |
| A zone of three lost with its ledger host, in the shuffle; the search; training, with the leader | 1.53; 1.53; 1.29. A finished result was exported. | 2 |
| Four machines become eight, started at the submission | **0.82**, of which 0.18 is their start | 0.75 |
| One at a fifth, with its own files | 1.34. Two more runs took 21.6 and 20.3 s, beside a disturbed clean one of 21.5. | 1.6 |
| Eight names that are gone; and the leader lost in training | 1.05; 1.36 | |

## Telling that a machine has vanished

| Option | |
|---|---|
| Begin an epoch after 0.75 s without a heartbeat | Not built. A busy loop or a full link is as late, which was the cause of [the false stalls](full-links.md). |
| **Ask the machine's kernel** (`core/pings.py`) | A new connection is answered however busy or paused the node is. Ten attempts, 50 ms apart, are ten packets, where TCP would repeat one twice. |
| Keep such a node in doubt, and judge it later | Not built. A node that is given up and returns already has its blocks, so doubt would only be a second name for that. |

A silence must also last four times as long as any answer has lately taken, and a hasty verdict counts as such an answer. Paused nodes, and machines behind a proxy that answers, are waited for as before.

| From the kill to the new epoch | Before | Pings when a heartbeat is overdue | Pings of all, for a minute after a loss |
|---|---|---|---|
| A worker | 2 to 4 s | 0.6 to 1.5 s | 0.3 to 0.8 s |
| The leader | 3 s and more | 1.5 to 2.2 s | The same |

A successor still waits for one missed renewal. At first a node that was only cut off from the leader took the lease whenever the leader left it open, though the leader went on calling it. Such a call now cancels the verdict.
Full links with queues of 5 ms and 1 s gave no verdict, stall or epoch. Nor did eight clean or capped runs on 16 separate machines give a verdict.

A second model tried six machines, once each. In the minute after a loss, a blip of 0.5 s cost one epoch, and later ones of 2 s none. A leader that was cut off for 2 s was sometimes replaced. Losing 5% of the packets gave no verdict.
Two kills on full links were judged in under a second, and four in a load with `--key` and `--memory` left the fit as it was. A borrowed file that was rewritten behind its time failed the job.

## A load

| Option | A further loss costs | |
|---|---|---|
| Twins from the first failure | Nothing, until a block's two nodes are both gone | Calculated: three kills of eight take a pair in 43% of cases. Twice the traffic and sorting. Removed. |
| **Readers keep their chunks** | The lost node's pieces | Only after a failure, since fresh pages are a sixth of a clean load |
| **Four blocks a node** | A quarter of the sorting, on four nodes | The first failure begins the load again, which costs little more than reading for one block. A deal joins them to train. |

The two were not measured apart. Together they end the load after 10 to 14 s through two or three kills, and once after 18 s. A clean one takes 5 s.

**The wrong guess** was that a rebuild would gain as much. All lost blocks went to the empty newcomer, and none was finished or stored before the last had its rows. In one run that went on for 80 s.
They now go to the nodes with the least left to do, and those that are ready are finished first. On 16 machines an empty newcomer took 18 to 27 s to open a dataset's blocks, where a holder takes 4, so distance from the tiles counts too. That was not run there again.

## Why a kill every 4 s is still too many

An epoch of training has about 2.2 s: 0.4 goes to the verdict, and 1.5 to 1.9 to fetching, joining and restoring. Then come a refit and a first period of 1 s. So it makes one exchange, or two, and single exchanges give the stopping rule no trend.
A loss moves 120 MB: the lost copies, the newcomer's share and its rows. The search took 20 to 48 s for a clean 6, of which we can explain only the rebuilding.

| Tried | Outcome |
|---|---|
| Share the lost slices among all, so that no newcomer refits them alone (`experiments/sharing_out_lost_slices.patch`) | The refit fell from 1.0 to 0.2 s. But every node then gives and takes, ranges crumble, and recoveries grew from 1.7 to 2.7 s. |
| A node fetches at most 0.4 of a share | Kept. The newcomer's fetch fell from 1.0 to 0.5 s, measured together with the row above. |
| A newcomer no longer makes every searcher draw new samples | Kept. Before, each epoch began the samples again. |

What is left is for survivors to train on without the lost slices, which are a fair sample, and for a second node to hold each range in memory.

## A dataset was lost

With 150 million taps, about 400 MB a machine by estimate, a file had lost its last copy after seven or eight kills. A lost machine's files all went to one or two targets, behind copies that were only too close, and each join began the repair again with other targets.

While machines keep vanishing, a repair now begins at once, takes last copies first, and scatters them by a hash that others' coming and going hardly changes. The dataset was lost again with that: six copies were queued at each node, and cannot be called back. Now there is one.
With that, 60 million taps outlived 18 kills. The larger dataset was lost a third time, with tests running on the same cores. We took 110 MB/s for all that these machines can move, which was wrong. Still, **no repair saves a dataset whose machines go faster than their bytes can be copied.**

### What really limited the repair

A model that had not written it counted the copies on the disks every second. A kill takes 330 to 440 MB. A copy costs 7 core-ns a byte, with its checksums and syncs, and the machines reached 350 MB/s.
So the 110 was a mean over a repair that often stood still: once for 7 s, from a leader's loss through the next kill. The budget was left as it is.

| It waited for | Now |
|---|---|
| The leader's one loop: 2 s between rounds, and up to 10 s for each ended job's repair | Datasets have their own, for a minute after a machine has vanished |
| A copy from a holder that had vanished. It doubted that after 2 s, and a repeated request waited for it. | The repeated request names the holders that are left |
| The job. Under a quota, a thread's low priority saves no time for others. | With last copies, new epochs wait for the repair, up to 15 s from each count |
| Third copies, fetched from the same lone holder as second ones | Every last copy gets a second first |

| 150 million taps, a kill every 4 s | Kills | |
|---|---|---|
| Before | 10 | A fifth was lost by the sixth |
| The first three, but jobs waited only for the last copies | 18; 13 | Kept; **2 of 66 files lost**, with tests on the same cores |
| All four | 13; 13; 10 | Kept. Up to 150, 260 and 80 MB had one copy. |

They were not measured apart, but the first three have a test each. The margin is thin: a lone holder sends about 100 MB/s, and a leader's loss leaves 2 s of the 4. A job that has lost no machine works on, and the waiting one hardly advances.

### The first loss was the slow one

All of that began with the second loss. The first machine's files still went to their new homes, which are one or two machines, so the second kill met a repair that was little over half done.

Now any machine that vanishes starts a plan (`storage/repair_plan.py`). The largest file goes first, to the machine that has the fewest bytes to move, from the holder that has sent the fewest.
Unlike the hash, such a plan changes when a machine joins, so a join no longer interrupts it. The three changes were not timed apart.

The dataset is 873 MB in 64 files, and no job runs. The three holders of one file vanish 4 s apart, and then two other machines, but never the leader. Each version ran twice, not alternately, and the victims differed.

| From the kill until every file has three copies on the disks | Before | Now |
|---|---|---|
| A first loss of 436 MB | Not within 4 s, twice: 153 and 179 MB were left | 2.3 s. The other run lost 218 MB, and took 2.0 s. |
| A later loss of 385 to 437 MB | 2.4 to 3.6 s | 2.2 to 2.8 s |
| One of 496 to 636 MB | 2.3 to 3.8 s | 2.4 and 3.5 s |
| Needless fourth copies | Up to 102 MB | None |

**The limit, calculated.** Seven machines of 0.45 of a core copy 450 MB/s, at 7 core-ns a byte. But a triple's files have only two senders left, of about 100 MB/s each.
So 436 MB need 1.0 to 2.2 s after the verdict, and the repair is near that. In the 3.5 s between a verdict and the next kill, it can replace 0.7 to 1.6 GB.
Machines that hold more fall behind at this rate of kills, and their dataset can still be lost.

The price is that one loss now scatters its files. Until they are moved home, their two old holders and any third machine share a file, so more sets of three that fail at once would lose one.

Jobs still wait only for last copies, [now without a limit](bugs/jobs-compete-with-the-repair-of-last-copies.md). Waiting for every third copy was not built: a lost zone leaves every file with two, and would hold each job up for as much as 15 s.

## Notice

To leave a quarter of the machines costs a third more time, which alone is over the aim. So a large fit now stays 8 s on them, while their files are copied. A load still leaves at once. The leader does not know the grace, and could stay longer if it did. With `--grace 2` the fit recovered as from a crash, in 0.6 s.

## Machines that join

A shuffle ends its epoch for them if that gains half a second, and is cut anew if they add over a third. Here a machine takes 3 to 9 s to start. With eight more on five cores they came after the shuffle, and gained nothing.

## A slow machine's own files

It sends their bytes, and a quick node reads them as it would an upload (`borrowing.py`). The file's stamp travels with it, and the lender still looks for rewrites. A file over a sixteenth of a node's memory is read where it lies.

## A lost version

To begin the fit again would break the promise to resume from the latest version or a newer one. But every worker has the shared rows of such a step. So the job stalls for 15 s, in case the holders return, and then goes on from those. If no worker is left, it stays stalled.
Making lost labels again had dropped the workers' rows, and labels are usually lost with the version, so then it keeps them. A dataset's labels are made again from its tiles.

On real processes, with saves made more frequent, a version's three holders were cut off for 8 s, for 18 s, and killed with the leader. Each job said `stalled`, went on, and was verified.
For a fortieth of the riders, 25 steps of EM in NumPy gained under 0.001 a tap at the 99th percentile, as after a clean fit. A dataset's labels usually lie on the same three machines as its tiles, and then the job stays stalled and names the week. With only the labels deleted it made them again, and was verified.

## A second reading of the changed tests

By a model that did not write them.

| Test | Verdict |
|---|---|
| The planted bugs for twins, now for kept chunks, and the seeds' limit | As strict: the same stories and checks |
| `test_losing_every_holder_of_a_shard_stalls_and_never_falls_back`, and two in `test_stalls.py` | They now demand a lasting stall only where no worker has the rows. P4 asks for a stall while the shard is out of reach, and P1 allows a newer step, which `test_relabelling.py` demands after 15 s. Shared rows come from one step, and lost private ones are refitted before a save, so no versions mix. |
| `lose_a_holder_before_the_commit`, with pings answered | Sound: it reaches its planted bug again |
| `test_a_leaked_task`, the stand-in host's `ping`, the count of idle tasks | No assertion is weaker |

The datasets' own loop then added an idle task, and `test_a_repair_that_never_hurries` turns that loop off too. Those two have had no second reader.

## Cases that the manual leaves out

- Jobs leave a drained machine at their next save, provided that two other machines run. If its files have nowhere to go, add a machine or delete old jobs. A ledger host is safe to stop only while a majority serves without it. A drained machine is needed again if another holder of its files is lost or drained, or if a new job needs input that only it has.
