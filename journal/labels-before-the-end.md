# Sending the cards' labels while the fit trains

**The problem.** At full size, without shared storage, the export was 5.6 s of a refresh's 19.3. It moved 1.72 GB at a steady 360 MB/s, with the client's tunnel at 1.4 cores and five of its eight cores idle. Before that the link had been idle for 13 s.

The 0.9 to 1.9 s after the last node had rendered are no work of the command's. They are mostly the last 128 files on their way: the link was busy until the command's last half second.

## What the bytes are

[The earlier entry](export.md) found labels to be a tenth to a quarter of a file, and left them. But it had short numbers, and raw taps have cards of 16 hexadecimal digits. These figures are bytes a card, in one row group of a rank-32 refresh of `benchmarks/refresh.py --key --riders 400000`. A card has 3.8 nonzeros there.

| Labels | Bytes |
|---|---|
| **Plain, with zstd 1** (kept) | **8.96** |
| `DELTA_LENGTH_BYTE_ARRAY`, which [fastparquet cannot read](bugs/the-export-kept-every-file-in-memory.md) | 8.06 |
| `DELTA_BYTE_ARRAY` | 8.46 |
| Plain, with zstd 3 to 9 | 9.7 to 9.9 |
| Their entropy | 8 |

| The 32 columns of floats, with rows ordered by | Bytes |
|---|---|
| Their own zeros (before) | 15.16 |
| The same, in one page a column (kept) | 15.04 |
| The same, with zstd 9, at eight times the processor time | 14.87 |
| The same, with byte streams in the columns where they gain. Fewer programs read those. | 14.66 |
| The labels' hashes | 20.4 |
| **Last week's zeros** (kept, where the labels came early) | **16.2** |
| The entries above 0.002 of a row, after the first pass | 15.4 |

So the labels are over a third, and they are known 3.5 s before the export begins. What stood in the way was the order of the rows, which follows from the final zeros.

## The options

| Option | Bytes after the last pass | Why not |
|---|---|---|
| As it was | 24.1 | |
| Better encodings alone | 23.1 | |
| Labels early, with rows in the order of their hashes | 20.4 | It gains little, and makes files a fifth larger. |
| Labels early, and the order later. The client reorders and compresses them. | 17.4 | It costs the client 13 ms a file, or 7 s of a core. |
| Labels early, and floats without their zeros. The client writes the Parquet. | About 14.3 (computed) | It costs the client 11 s of a core, and needs a second format. |
| Labels early, in the order of the first pass's rows | 15.4 | It begins a second later, and a node must keep that order from a worker's rows until the export. It would serve cold fits too. |
| **Labels early, in the order of last week's zeros** | **16.2** | Chosen. It needs only files that the nodes have. |

**Our wrong guess** was that last week's zeros would predict too little, since many of a card's nonzeros stand for only a tap or two. But seven of its eight weeks are the same taps.

## How it works

Once a job's record has its layout, a waiting client asks a holder of each private shard for the column chunks of its labels. At the end it names their checksums. The node renders the whole file again, in the same order, and leaves out the chunks whose checksums were named. The client writes the pieces one after another.

Nodes keep nothing between the two requests. If the earlier job has been deleted, or another holder lacks its files, the checksums differ and the file comes whole. Labels that have not come when the export begins are not waited for.

It is done only for text labels, after a warm start whose job is still on the cluster and was cut in the same way, on several hosts, and for a result on the client's own disk. The client spends up to an eighth of its memory on it, and 0.55 GB at full size.

**One hazard.** An open `Result` keeps the order of a factor's labels, and used to accept another export of the same version in its place. With the rows in another order it would have paired labels with the wrong rows. So such a result has a random `row_order`, and a reader notices that it has been replaced.

## What it gains

Three nodes refreshed 680,000 cards, with the client's link modelled as a queue of 6 MB/s. Each ran twice, in turns, and had the new encoding of labels.

| | Without | With |
|---|---|---|
| Megabytes of cards before the last pass | 0 | 5.5 |
| After it | 15.8 | 11.1 |
| Seconds from the first request for a file to the exit | 2.95, 2.93 | 2.16, 2.15 |

With the encoding, 0.67 of the earlier bytes are left for the end. At full size that would be 1.15 GB for 1.72, or 1.6 s less at 360 MB/s (computed).

**Tests.** `tests/simulation/test_early_labels.py`, whose test of failures also passed 200 more seeds, and `tests/cli/test_early_export.py`.

## What stands in the way of 2 s

The floats have about 26 bits of entropy each, which is 0.84 GB, or 2.3 s of that link. They are not known before the last pass. Two things would go below that, and neither is built:

- Rounding them to 15 bits of mantissa would save a quarter. They are fitted to about 0.3%, but the export would no longer be the version that was scored.
- An earlier pass's values could go ahead, and only the differences at the end. We estimate 9 bytes a card, with the client writing all the Parquet.

## The two ends of the command

These are of a warm refresh on 24 nodes with TLS and etcd, on one busy machine, with 12,000 stations. We changed none of them.

| Before the job can start | Seconds |
|---|---|
| Imports | 0.45 |
| Reading the warm start | 0.18 |
| Connecting, and comparing the input | 0.09 |
| Creating the job, and sending it the warm start | 0.08 |

| After the last pass | Seconds |
|---|---|
| From the preview to the first request for a file, mostly to number the components | 0.09 |
| From the last file and the comparison with earlier weeks to the exit | 0.03 |

At full size the client's core was busy for nearly all of its 1.1 s before the submission, so connecting beside the imports would gain little. About 0.3 s would come from submitting the add before the warm start is read, but a refusal of the warm start must change nothing.

We suspected that the threads which write the sums and compare the weeks keep the interpreter's lock from the loop that decrypts. Beside them it still decrypted 650 to 1,200 MB/s, and a shorter switch interval made no steady difference.
