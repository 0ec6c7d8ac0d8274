# Placing blocks by room

Blocks were placed evenly and near their copies, and that one placing was then judged. So a job was "too large" [after a pause, in company, or beside one small machine](bugs/one-placing-decided-that-a-job-was-too-large.md).

| Option | Outcome |
|---|---|
| Give a returned machine its block back | Not built. It mends one trigger. Four blocks still do not fit on three machines that have room for three. |
| Cut blocks in proportion to each host's memory | Not built. Searches and samples take blocks to be alike. |
| Pack all blocks anew by size | Not built. It would move blocks that are in memory for no cause. |
| **Move only the blocks that lack room. If no placing fits, cut the load anew.** | Chosen. `protocol/load/placing.py` has the rules. |

A block's need is known only once it is built. So the leader remembers, for each number of blocks, the best figures that it has, and for each set of workers the cut that it made. A cut that is known not to fit is never loaded again, which ends the search.
The cuts that are tried are one for all workers, and one for the hosts that had room in each earlier cut. A new leader has forgotten this, and may repeat a load.

We first meant to try fewer blocks on the same hosts too. That would turn each plain refusal on one machine into several loads, so the message still only says that fewer nodes need less.

A node whose disk refused spills says so when the next epoch opens. It gets no block at all, because a node may spill where the leader's estimate says that it need not. If the others have no room, the disk is tried again, and the stall names it.

The first version avoided such a node for good, and judged the other disks by their size. Independent testing (model-run) filled one disk for 4 s, and the other three, which were tight, then overflowed in turn, where the release had waited and ended.
Now a disk is avoided only until it is emptied, and only if each other has three times as much free as its blocks could spill.

**Limits.** The moving is greedy, so it can miss a tight placing of unequal blocks. A job with `--grid` is never cut anew, nor is a loaded one. Shared rows are placed without regard to memory. A host can exceed its memory while it builds a block whose need was underestimated.

## Cases that the manual leaves out

- A Poisson version's size is known only once it is stored, so a job that is too large for the disks can be refused during the fit.
