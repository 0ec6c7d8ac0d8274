# Dealing ranges

## The problem

The unit of work was one block a node. When one machine of eight was slow or lost, another got two blocks, and training took twice as long. A machine that joined got nothing.
[Leaving a slow machine](slow-machines.md) in training so gained little: jobs took 1.4 to 2.1 times their clean time.

Unless it says otherwise, figures are from one computer that other programs kept busy. Machines are network namespaces with 0.45 of a core each, and the job is 101 million nonzeros at rank 32 on eight of them.
**A clean job took 19 to 30 s there,** so a single ratio says little. The seconds of each change are from the jobs' traces, in one run each.

## The unit

| Design | Verdict |
|---|---|
| Eight blocks a node, trained as one | Not built. Every clean job would have eight times the dictionaries, private shards and entries in the ledger. And 8 blocks over 7 nodes leave one with 10 for a mean of 9.14. |
| Eight private shards a block | Not built, for the same two reasons |
| A new layout for the new nodes | Not built. Dictionaries and copies would be written anew, and the saved versions would lose their meaning. |
| A block's worker lends slices to others, and proposes their sum | Not built. The shared rows would cross to each of them in every period, and each would run a second replica. |
| **An epoch joins ranges of slices into one block a node** (`protocol/dealing/`) | A clean job runs none of it, and no stored format changes. A range can be of any size. |

Every block has all the shared rows, so ranges can be laid end to end without renumbering. Training sees an ordinary grid of another size, and only four things know better: restoring private rows, saving them, storing a block, and a score that samples cells, which `verify` repeats by the stored blocks.

Ranges move only between epochs. So the old fence also covers two nodes that run the same slices, and no step has to name an attempt.
The simulator's model for this has a column for each slice (`tests/simulation/by_slice.py`). Six planted bugs are caught: a slice dealt twice or to nobody, lost rows taken for fitted, rows fetched from or saved to the wrong place, and late parts of a range's last node.
Random seeds found one real fault, a late duplicate of `Recall` that raised an error.

## What else waited for the slow machine

| What | Before | The change | After |
|---|---|---|---|
| Its trials, at a twentieth | 4.4 s to name it; 7 s at a fifth while it sent samples | They are urgent, and not run at low priority. Under an eighth one trial is enough, and so is none answered in four times the others' time. | 1.8 to 2.3 s |
| The next epoch's listing of files | 4.4 s; 7 s for a dataset | It is asked only if a file is missing | None |
| The search's common sample | 7 s at a fifth | Other blocks stand in for its block | Until it is named |
| A node that rebuilds a block, and searches too | 5.2 s to sort it | It does not search | The whole rebuild 5 s for 9.5 |
| A leader at a twentieth | 18 s to hand over | Two readings of its own speed, a quick node writes the roster, and that one takes the lease at once | 1.7 s |
| The export | Not timed | Slow holders go last, and the last quarter of the shards get a second holder | 0.5 s for a clean 0.2, without the riders |

We first had the slow leader stop its own work, and hand over as before. That took as long: at 0.02 of a core, it has little to spare beside heartbeats and one client's questions.

## A block without a copy

Handing 12.6 million entries out took 3.3 s at a fifth. At a twentieth the node missed its heartbeats over it, was given up after 6 s, and all that had come was lost.
So a node squeezes one piece at a time, and pieces outlive the epoch. Under an eighth of the usual speed the input is read again, if the load took less than 50 ns an entry of the slow node's processor would.
We first took the build's time for that of handing out. With raw taps the job then waited 25 s for a block that could be read in 9.

The copies themselves are dear: 7 s of a training of 27, at 303 million nonzeros on four machines. They now wait until the fit has taken half of the load's time, since a job that ends sooner is at risk for less long without them.

## New machines

Four machines double as training begins, at 303 million nonzeros. They take 5 s to start. The clean job has 28 s left.

| | Seconds left | Why |
|---|---|---|
| They fetch while training goes on, which then pauses after a step | 36.5 | The pause took 1.1 s; without fetching first it took 3.5, on eight slower machines. But it dropped copies that were nearly made, and the fit took 12 exchanges for 8. |
| And they get the others' momentum, copies are put off, and rows travel sparse for a save | 20.8 | 8 exchanges. The three were not timed apart. |

Much of that gain is the copies, which the clean job makes and this one ends without. Eight machines of 0.28 of a core took 11 s to start and crowded the computer, and gained nothing in the two runs before the second change.

## Paces, and a wrong guess

A node under two thirds of the median pace gets a share to match. At first the paces outlived the job, so that the next could deal before it trained.
On 16 machines of 8 cores, three of which lost time to their neighbours, **that made all five clean fits deal.** It cost 2.9 to 4 s of 27, and training was no shorter.

Now a job goes only by its own paces, and deals for them once they have cost as much as 2.5 passes. Most of that cost was fresh memory for the joined blocks.
They now use their pieces in place, as pages: a Poisson pass takes the same, and a Gaussian one up to a tenth more. These two were not run on those machines again.

## Results

Times over that of the clean job before them. The aim is 1.3. The code changed a little between the rounds.

| One machine of eight | At a fifth | At a twentieth |
|---|---|---|
| From the search | 1.23, 1.26, 1.21 | **1.52, 1.40, 1.48** |
| From training | 1.11, **1.31**, 1.02 | 1.19, **1.37**, 1.04 |
| The same, and it leads | 1.19, **1.51**, 1.14 | 1.21, **1.33**, 1.22 |
| From the last save | | **1.43**, 1.22 |
| 120 million raw taps in a shared folder: from the search; from training | | **1.42; 1.53** |
| The same on the machines' own disks, where the aim at a fifth is 1.6 | 1.17; 1.15 | 1.83 from training |
| The same as a dataset, at 0.3 of a core: from the start; the search; training | **1.34** from training | **1.32; 1.70; 1.41** |

The aim is missed wherever a block has no copy and its machine is at a twentieth: reading it again costs most of a load. Putting the copies off makes that more frequent, as in the raw taps' 1.53.
The dataset's 1.70 includes two epochs that the starved machine ended by returning. It is now tried before it works again, which ran only in the simulator.

Four machines that double took 0.75, 0.72 and 0.71 of the remaining time, for an aim of 0.75.

The audit ran on 20 million nonzeros, once for each of six slow cases from the search to the last save, and once for three machines that doubled during the search. It was before blocks were joined in place.
The slow cases gained at most 0.06% overall and 0.35% on a 512th, and the doubling 0.28% and 0.84%. The clean fit gained 0.09% and 0.48%. `verify` agreed with each disturbed fit.

## A second reader

A model that did not write this forced uneven deals on 26 kinds of fit of 4,000 riders, with nodes killed or paused inside the deals' requests: eight losses, four methods, masks, warm starts, fixed modes, several ranks and two zones.
`verify` agreed with each. Recomputed in NumPy, no rider's loss was over 1.5 above that in the undisturbed fit, and some were lower by as much. Eighteen dealt fits of a dataset or an upload ran side by side, and verified too.
Fourteen exports to a mock of S3 with a slow holder left no draft. Clean jobs on one computer and on six stand-in machines had no deal.
It found that [a pause was taken for slowness](bugs/a-pause-was-taken-for-slowness.md), and that [small ranges kept whole blocks](bugs/pieces-kept-whole-blocks.md). The fault tests' checker now replays dealt epochs.

| Changed | Its verdict |
|---|---|
| `tests/simulation/spills.py` | Only a name changed |
| The timing script's copy | It adds sources and cases, and leaves faults and timing alone |
| `test_reassigned_fits.py` | Sound, but its fit may differ by 3%, which would hide a few wrong rows if `verify` agreed. `tests/faults/test_deals.py` now follows each row. |
| The test of a machine at half the speed | Sound |
| The test of a starved machine that returns | It does fail without its fix |

## What is left

- The loss of a node with small ranges of many blocks brings all those blocks back.
- A lost block is brought back whole, on one node, before it is dealt. On the 16 machines, 8 nodes reopened a dataset's blocks for 2.8 s while 112 waited. Each taker could open its own hashes.
- Training waits for that too. It could begin on the other slices, as it does on a share.
- Naming a machine and moving cost 3 to 5 s whatever the job, so one of 7 s took 1.6 to 1.7 times as long.
- A deal drops the anchor of estimated passes.
- Jobs that spill, have `--grid`, split several modes or share a block among cores still move whole blocks.

## Cases that the manual leaves out

- Work normally moves in parts of a block. It moves only in whole blocks if a job spills to the disk, has `--grid`, splits several modes, or has under a million nonzeros a node.
