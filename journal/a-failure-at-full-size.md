# What a failure costs a fit at full size

## The problem

On 512 nodes of 64 machines, at c34cfd08, one machine that was lost in a refresh's training put its last save off by about 6 s. Eight failures took a cold fit from 17 to 20 s to 43.2. The targets are 4 and 10 s. Each is one run.

## One machine, lost just before the last refit

| Seconds of the job | What the trace shows | Now |
|---|---|---|
| 14.7 to 15.9 | The verdict, and a new epoch | The same |
| To 16.5 | The leader finds the tiles, and places the blocks twice | Once |
| To 17.9 | 24 blocks that had only missed a step wait for the lost blocks' counts, which they would never use | Counts are handed over only if training goes on |
| 17.2 to 21.5 | **The 476 finished blocks copy their rows to other machines:** 8 GB, and 2.2 s of the leader's processor | Only among up to 32 nodes |
| To 18.2 | The eight lost blocks are opened | The same |
| 18.3 to 20.1 | The 32 late refits are sealed in 23 steps, each at all 24 owners | One step for all that are back |
| To 22.6 | The save takes 2.5 s beside those copies, where a clean one takes 0.7 | |

The copies were meant to spare a refit at the next failure, which takes 0.3 s. They pay among eight machines that keep failing, and nobody had run them at this size.

**The limit** is the verdict, an epoch, the opening, two refits and the save: by this trace about 3.3 s more than a clean fit.

Two more faults showed on 48 nodes of one computer, when a second machine went during a recovery. A dataset's blocks that were open already got an epoch of their own, so that they could be stored, which they never are. And a block that had its rows from an earlier epoch was refused, since its node had no plan of the load. No release had that one.

A failure before the first step, or a slow machine, also had all nodes wait for an assignment, to spare a few a second block. Such blocks now stay whole while their nodes have a 16th of the slices at most.

## Eight failures

| Seconds | For | Now |
|---|---|---|
| 2.1 | An owner's loss in the search | The same |
| 1.1 | The takeover | The same |
| 7.8 | The new leader waited its whole patience for a paused node | 3 s |
| 9.1 | Nothing in the trace. The paused node and a lost machine share a triple, so we take it for the wait for the repair of last copies. That lasted until all third copies of five machines were made. | Among many machines, only until the second copies are |
| 3.0 | Opening 42 blocks, and an assignment | The same |

So about 9 s are left, and the wait for second copies, if the failures leave any file with one. That wait stays, since a dataset is worth more than a fit's seconds.

## Eight failures again: one slow holder

At 72b118c1 eight failures took a cold fit from 24.8 s to 55.4, in one run. The estimate above had missed the largest part.

| Seconds of the job | For |
|---|---|
| 8.3 to 11.2 | One lost node. Another 70 blocks were refitted with its own. All lay on nine machines and had not begun their second pass, so we take it that a step had not reached their group. |
| 12.5 to 15.6 | The takeover, and the new leader's wait for the paused node |
| To 19.0 | Three epochs, since a machine's nodes are given up one by one. Then the lost blocks begin to open. |
| To 22.9 | The wait for second copies |
| **To 39.7** | **Opening 16 blocks. Fourteen took 1.4 s at most, and two took 15 and 17 s.** The other workers trained on, but could not end without them. |
| To 47.0 | Building and refitting 42 blocks, and the last passes |

The job ran again within 40 ms of the paused node's return. That was chance, and our first, wrong guess.

The two blocks were opened on a machine that had none of their files. Two neighbours, likewise away from their files, took a second. One machine that, by the blocks' numbers, should be among the holders had half its cores taken by its host, and sent about 90 MB/s for the repair all that while. A node had one fixed order of holders, so it asked the same one for every part, and turned to the next only after a silence or 120 s. The trace does not name the holder that was asked, so this cause is inferred.

| Option | |
|---|---|
| Ask a second holder after a short wait | Needs a time that suits every link, and doubles the bytes on a slow one |
| Hold the repair back | Leaves the dataset short of copies for longer, and does nothing for a holder that is slow by itself |
| **Ask the holder that owes this node the fewest parts** | No time to choose, and no more bytes. A node connects to all holders, where it had used one. |

In the simulator a slow holder now gets 6 of 104 requests, where it got all. Each stage of an opening still waits for one slow answer, so we expect about 3 s in the place of 17. **That has not been run at full size,** and would still leave about 16 s, against a target of 10.

## One machine, lost in a refresh's shuffle

It cost about 8 s at 72b118c1, in one run.

| Seconds | For |
|---|---|
| 1.5 | Two epochs, and listing the input again |
| 3.5 | Reading the lost machine's share again, and sending the lost ranges' rows again |
| About 2 | A longer opening: 3.7 s after the commit, where a clean refresh needs 1.5 |

The add kept its 508 ranges, but the fit took 500 blocks, so most blocks straddled two nodes' files. Since then [the fit keeps the add's ranges](a-head-start-for-the-window.md), and in the simulator it does so after such a loss too.

**Open:** a job that has had a failure gets no head start, so it still opens every block after the commit. One condition in `head_start.give` decides that. We left it, since nothing tests a head start from writes that an earlier epoch began, a mistake there would be a wrong answer, and the gain is 2 s at most.

## A slow machine

A job had left a slow machine as soon as it was named, or among 500 nodes after 2.3 s, however near its end it was. Now the controller's residual foretells the passes that are left, and the job moves only if the machine would hold those up for longer than a move takes. A forecast can be wrong, so it also moves once the machine has cost three moves.

Eight machines of 0.45 of a core fitted 101 million nonzeros. Times are from the start of training, which takes 3.5 to 4.6 s without a fault.

| One machine, from training on | With moves | With none |
|---|---|---|
| At a third | 6.8, 7.9, 8.0, 11.0 | 6.7, 11.3, 11.7, 12.0 |
| At a fifth | 7.9 | 25.8 |
| At a twentieth | 13.5 | Not run |

**A machine at a twentieth from the start was often never named.** Before the load had ended, a trial waited for it without a limit of its own, and one that timed out gave no verdict. The next came 10 s later. A clean fit took 11.4 s.

| | Seconds |
|---|---|
| Before | 15.6, 38.1 |
| A trial that times out names the machine | 21.8, 22.6, 28.2, 34.0. In the longest the first trial still gave no verdict, for a reason that we did not find. |
| And until the reading begins, a trial waits as briefly as in training | 17.9, 19.7, 20.0, 21.1, each named after 3 s |

No move can be shown never to lengthen a job: the machine may recover just after it, and no program knows that. The worst that a move then costs is its own 1.5 to 2.5 s. The rule for a fit near its end ran only in the simulator.

**Tests.** `tests/simulation/test_frequent_kills.py` and `test_slow_holders.py`.

## Measured again

With all of these fixes, [the next run](where-the-time-goes.md) lost 7.0 s to a machine late in the add, 4.3 to one in training, and 17.0 to eight failures. Of those 17, seven passed between the leader's loss and the next load, and the job later moved work once more.
