# From the written week to the first pass

## The problem

In a keyed refresh on 512 nodes, 5.3 s passed between the last node's written week and the first pass at `94699a4e`. On quicker machines, at `c34cfd08`, it was 4.3 s. The trace of that run gave these times since the submission:

| From | To | What held it up |
|---|---|---|
| 6.14 | 7.05 | The leader alone: the new version, its pin, and the list of files. The median node had written its range at 5.0, and was idle since. |
| 7.05 | 9.24 | The opening. The median node took 0.54 s, with 43% of the processor time in the kernel. One machine took 2.1 s, most of it waiting while it fetched files. |
| 9.24 | 9.60 | The labels |
| 9.60 | 9.90 | The leader: 508 replies, two rounds, the layout, and 0.16 s for the add's commit |
| 9.90 | 10.45 | The warm check and the owners' first rows. They computed for 0.1 to 0.2 s, and waited for the rest. |

**Our wrong guess** was that all nodes wait 1.5 s for the dictionaries, and that last week's could stand in for them. They wait for the slowest opening. The dictionaries came 0.2 s after it. They also carry the margins, which are new every week, so reusing the labels would spare no round.

## What changed

| Change | Why it is safe |
|---|---|
| **A node opens its block once it has written its own range.** The coordinator guesses the fit's request during the shuffle. The node adds its new files and the rows that it has cancelled. | The real request still comes, and takes the block only if the question, the grid and the files are the same. Otherwise the node opens it anew. Every check of the tensor runs on it either way. |
| On several hosts, the old weeks are read during the shuffle. | Files never change. Cancelled rows are applied later. |
| The warm check and the first center begin once the blocks are built, beside the sums and the layout's write. | They write nothing. Training still waits for the layout. |
| The earlier rows are fetched while the blocks are built, and passed from node to node. Dictionaries are taken from memory. | They are the same files. |
| The blocks' tallies are added along the tree. | The checks need only their sums. |
| The add's commit, and the check's verdict, are written after the workers have their orders. | No version is saved before either. A leader that is lost meanwhile repeats the check. |
| Labels travel through the mesh whose columns are machines. | |
| A node keeps its freed pages after opening a window, unless it uses half of its memory. Returning them held up its loop for 35 ms. | The heap is trimmed at 85% in any case. |

## What each gains

| Measurement | Before | After |
|---|---|---|
| 32 cores, 6 million riders: from the start of the write to the opened window, with the head start | 3.19 s | 2.76 s |
| The same run: the warm check's phase, with the early check | 0.41 s | 0.01 s, and the build 0.10 s longer |
| `benchmarks/rounds.py --key`, 500 machines: from the last built block to the first order to train | 0.56 s | 0.33 s |
| The same: the check itself, with the earlier rows at hand | 0.2 to 0.4 s | 0.1 s |

The first two rows are one pair of runs against `94699a4e`, since that machine's disk had no room for a second refresh. The others are single runs on a busy host. Their machines are equally quick, and their blocks have a hundredth of the rows, so they cannot show what the head start hides. The smaller changes were not timed apart.

## At full size

Three keyed refreshes on 512 nodes took turns with `94699a4e`. From the last written range to the first pass they took **5.3, 2.9 and 4.9 s** at `72b118c1`, against 5.9, 6.5 and 5.6. The aim of 1.5 s is missed. The whole refresh was no quicker.

One machine lost 45% of its cores to its host, which is near the bound at which a machine counts as slow. `94699a4e` left one machine out of all three jobs, and ours did so only in the third. So the two sides did not work on the same machines.

| Run | What stood in the way |
|---|---|
| 5.3 s and 2.9 s | The guess was right, and nine tenths of the blocks were open when they were asked for. But the last writer was also the last to open, 3.3 and 1.7 s after its write. The labels then took 0.8 and 0.5 s, and the warm check waited 0.4 and 0.1 s for the two slowest machines. |
| 4.9 s | With a machine left out, the add keeps the dataset's 508 ranges, and the fit cuts 500 blocks. So there was no head start, nearly every file lay in two blocks, and their stored sums did not serve. The median opening took 1.2 s. |

Two changes followed, and neither has been timed. Nodes that have been slow are the last to be chosen as searchers. And a refresh that lacks up to a 32nd of its nodes keeps the dataset's ranges in its fit, if every host has four nodes or more. Each range without a home goes to another machine, where nine blocks then share eight cores. That keeps the head start, the stored sums, and last week's private rows. Hosts of fewer nodes still cut anew, and get no head start.

**The verdict on that machine is open.** It passed its trials during the first add, and was named slow, at 37%, only in the second refresh. The next job did leave it out. Its passes took 2.2 to 3.3 times the median's all along, so a trial of a quarter of a second flatters a machine whose host is busy. Among 64 machines it would pay to leave out any at half the speed. We did not move the bound, since we could not measure how often sound machines would then be left out.

## What failed, and what was not tried

| Option | Verdict |
|---|---|
| Reading the old weeks early on one host too | In five pairs on four cores, the job reached training after 2.09 s with the head start and 2.00 without. The cores are busy during the shuffle, and holding whole files takes fresh pages. So one host reads them step by step. |
| All checkers and owners fetch the earlier rows from their holders | In the simulator the last block was then built 0.13 s after nine tenths, since a holder also relays labels. It had been 0.05. |
| Building the old weeks' block during the shuffle, and merging the new week into it | Not built. A correction must take a count out of a finished cell, and the merge writes every entry again. The slowest opening already ends about when the leader has the new version. |
| Agreeing on the labels by the guess too | Not built. It could hide about 0.5 s of the leader's work. But a wrong guess would then have reached other nodes, and every message about labels would need a second form. |
| Training beside the warm check | Not built. After the changes above it would hide about 0.1 s, and a week that needs a search would lose an epoch. |

## The opening's processor time

It was not cut. By `perf`, a node's 17 million keyed rows took 370 ms: 150 for the kernel to clear the block's fresh pages, 55 to look up codes, and 95 to unpack, sort, merge and write. The check of the stored rows is about half of the looking up and unpacking, and that of the entries takes 25 ms more. A key costs the opening only its lists of cancelled rows. What would help is [a smaller block](opening-a-window.md#what-is-left).

## Tests

`tests/simulation/test_head_start.py` holds the blocks of a head start against a plain fit's, and plants three wrong guesses. `test_warm_beginning.py` loses the leader or a worker at each moment of the early check. The random seeds have no earlier result, so we ran 400 with one patched in. One failed, at its export, after faults had damaged both disks that held the earlier rows.
