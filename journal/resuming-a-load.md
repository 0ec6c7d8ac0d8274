# What a failure costs while loading

Timed on three cores of a busy 32-vCPU virtual machine, with 8 nodes and 113 million nonzeros. Single runs.

## The problem

A load lived within one epoch. That made "no piece counts twice" trivial, and meant that a load longer than the gap between failures
never ended: with a node killed every 3 to 5 s, a job of 23 s was still loading after 90.

## Options

Entries go to blocks by hash, so a lost block had rows from every piece. Somebody has to keep them, or read them again.

| Option | Costs every clean job | A failure costs | |
|---|---|---|---|
| Start again | Nothing | The whole load | The earlier design |
| Senders keep their chunks, as MapReduce does | 5 to 9 bytes a row of memory or disk: 15 to 27 GB at full size | Sending one block | Calculated, not built |
| Blocks are logged to a second node as they arrive | Twice the shuffle's bytes | Sorting one block | Calculated, not built |
| **Survivors keep their blocks; the input is read again for the lost ones** | A bit a piece for each block | Reading and splitting, a third of a load's CPU, and sorting one block | Chosen |

The last is the only one that is free without failures. Its weakness is input on a dead machine's own disk, for which the job must wait
under any option that does not copy first.

## Receipts

What was done has to be known to the blocks, since the coordinator may be the one that died. Each block counts the rows that it has of each piece.

- Rows, not chunk names. A chunk's bounds depend on how pieces were bundled, and a batch's on the reader. Whole pieces would not do either: a gzip file is one piece.
- Receipts also replace the names by which repeated deliveries were known, so there is one mechanism for both.
- A cancelled call does not stop its thread. So the receipt is written on the event loop, in the same step that queues the chunk, and whoever uses the builder next empties the queue.
- A block that gets no rows of a chunk still gets the receipt. It can then prove that it is complete, and it sorts at that moment and not at a barrier.

A load of 7 s ended after 15 s, through three kills.

## The wrong guess: that this was enough

In that run the fit then made 9 s of progress in 45. One host kept no copies of blocks, so each later kill read the input again, for 2.2 to 4.3 s.
Copying after the first failure was already in place, but it was all or nothing, and no epoch lasted until the last copy.

Now each copy is entered in the ledger as it is made, and survivors store theirs while a lost block is rebuilt. Recoveries fell to 0.4 s once the copies existed, and
the same job with the same kills converged after 36 s. A folder in the record can now have gaps (`UNSAVED`), which is the price.

Copying on one host before any failure would spare the first rebuild. It would cost every job 22 ns a row of zstd and two files of 4.4 bytes a row, 26 GB at full size.

## When a job may say `loaded`

A file counts as saved at two copies. That is not enough here: 5 machines lost of 512 take both of some pair in 4% of cases, and all of some triple in 0.008%
(calculated). So `loaded` waits for the third copies of blocks and dictionaries, and the fit does not wait for `loaded`.

| Codec for a block of 7 bytes a row | Bytes a row | Packing, ns a row | Unpacking |
|---|---|---|---|
| **zstd 1** | 4.35 | 22 | 8 |
| zstd −1 | 6.35 | 11 | 3 |
| zstd −20 | 6.66 | 6 | 2 |
| LZ4 | 4.72 | 18 | 9 |

A byte goes out twice and comes in twice, at about 7 ns on a one-core machine, so the smallest is also the cheapest.
