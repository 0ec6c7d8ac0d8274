# A block holds only the rows that it touches

## The problem

Every block held and sent every shared row. On 870,000 × 260,000 × 324,000 with 32 blocks, a block has entries at 39% of them, and at the shape of
FROSTT's Amazon on 512 blocks, at 25%. A period kept 7.8 copies of them, before what the protocol had on its way.

## The decision

The labels at which a block has no entry are merged into one empty label, whose row is the sum of theirs: the *rest*. A sum of Poisson counts is a
Poisson count, so the block's loss, counts and private rows are the same. The kernel, the score, the null model and the predictive fit needed no change,
since the columns keep their sums. Parts and reads name their rows by a bitmap, a 200th of the bytes at rank 16, so owners and relays keep no state for it.
A block that touches most of a layer holds all of it, and the weekly fit sends what it did.

| Option | Why not, or what it gave |
|---|---|
| Owners send column sums beside the rows | The same numbers, but every user of a column's sum would need them passed in. Not built. |
| Owners keep the momentum | A worker needs the center too, for its progress estimate and for a recovery. So reads would double. Not built. |
| The momentum stays with the worker, and carries the rest like any row | Chosen. It is not exact, since a sum of powers is no power of a sum. `wide-three` on 32 blocks: 0.097555 against 0.097556, both in 6 exchanges. |
| Relays read only the union of their blocks' rows | A relay has 4.5% of the rows on 512 nodes, against 25% for its own block. Not worth the state. |
| Renumber the stored block | Copies, samples and ranges would all need the way back. The replica has its own indices instead, at 4 bytes an entry and mode. |
| A weaker spring for the rest, under `--batch` | I expected a bias. Four tensors ended within 0.00005 of whole replicas, so the kernel was left alone. |

Three things broke, and were mended:

- **A damped first proposal** mixed in the center's rows, also where the block has no entry. It now takes them by the block's share of each label.
- **A recovery from memory** found no worker with a whole shard. Two or three workers now read each shard whole, one of them beside its owner.
- **Lost counts** were shared among their heirs by size alone. Each row now goes to the heirs that hold it, so they wait until their blocks are back.

A searcher holds only the busiest rows. A warm start's large modes are stored in pieces of 16,384 rows. Its labels stay in one file, so respelled ones match as before.

## What each change gave

One block of 16 on 290,000 × 87,000 × 108,000, with 640,000 nonzeros, on a busy machine:

| | A period | Copies at its peak |
|---|---|---|
| Touched rows | 75 ms, of which 20 visit entries | 7.8 |
| The momentum in one native sweep (23 to 7 ms), fewer column sums, and buffers freed before proposing | 57 ms | 6.3 |
| Buffers freed before the momentum too | not timed | under 5.3 on the test's tensor |

## Whole fits

32 nodes on a quiet 32-core machine, each behind a link of 1 Gbit/s (`benchmarks/wide.py`, with `wide_tensors.py --power 1.2`). The tensor is the first above,
with 32 million rows, at rank 16. Three alternating runs of fe49e0b7 and be64e790. Bytes and memory are of a second fit from the same start, so without a searcher's heap.

| | fe49e0b7 | be64e790 | Ratio |
|---|---|---|---|
| Sent in training, GB | 10.6 to 10.9 | 4.5 to 4.7 | 0.41 to 0.44 |
| The median node's memory in training, MB | 490 to 492 | 268 to 282 | 0.54 to 0.58 |
| Training, s | 6.3 to 6.7 | 2.9 to 3.1 | 0.43 to 0.49 |
| Fit | 0.2173 | 0.2171 to 0.2173 | |

The aim for memory was 0.5. The touched rows are 15 MB a copy, so about half of what is left is the process itself and what its allocator keeps.

**Amazon's load at a smaller size:** 4.8 × 1.8 × 1.8 million with 106 million rows on those 32 nodes, at rank 32. Each block has the entries and the touched rows
of one among 512, and each owner 16 times the rows. One run took 75 s: 22 to load, 24 to search and 27 for 6 exchanges. No node exceeded 1.53 GB.

**At full size it ran once, and failed.** At 459a542b, 496 separate one-core machines of 4 GB loaded 1.68 billion nonzeros into 489 blocks in 50 s, and searched for about 10 s.
Then [the three holders of the search's winner ran out of memory](bugs/the-search-s-winner-killed-its-holders.md), while no other node passed 1.44 GB, and [the command did not exit](bugs/a-failed-fit-s-command-went-on-adding-sums.md).
Both costs grow with the number of nodes, so the smaller run could not show them. Their causes are inferred from the machines' records and small measurements. The first entry has the fixes' rehearsal, with as many owners.

## What stands in the way

- **40 million × 3 million × 168 with 3.1 billion rows on one machine was at first refused** after 70 to 90 s of loading, since 32 replicas needed 185 GB. A block there touches most routes.
  Nodes now share a block when the replicas would take over 40% of the memory. One run at aa9438fa with `--memory 64GB` then had 8 blocks and 2.88 billion nonzeros, and took 282 s in 38 GB, where
  the aim was 180. That is 31 s to shuffle, 102 to build, 10 to search, 105 for 5 exchanges and 26 to save. Only one core builds each block, so building many and joining them to train is the way on. Training was not profiled.
- If any value exceeds 255, the score leaves the kernel, and takes 100 ns a nonzero on one core.
- The other losses hold every row. Squares would need a rest of `rank` rows, and their steps move rows that a block does not touch. Their nodes share a block only for lack of memory, and then use one core.
- Masks, `tied`, `assign`, a fixed mode's owners and the client's numbering of components still take whole modes. Every node has all labels while it loads.
