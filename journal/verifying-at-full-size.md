# Verifying 3 billion nonzeros on one machine

## The problem

`verify` should be a second opinion, so it must not use the fit's shuffle, blocks or kernels. The obvious form streams the input and
adds up the loss row by row. That is right for the Poisson loss, which is linear in the count. It is wrong for the Gaussian and binary
losses, for the saturated loss (so for every `fit`) and for `nnz` as soon as a cell is repeated, and raw taps repeat cells all the
time: 51,243 of the 326,339 Bay Area bike trips of 2014. Two rows of one cell may be in different files, so they must be brought
together first.

## Options

Only the last was built. The others' costs are arithmetic.

| Option | At 3e9 rows |
|---|---|
| A hash table of cells | 16 bytes a cell at the least, and over 60 GB at a usable load |
| Spill sorted runs to disk | 27 GB written and read again, on a disk that already holds the input and the result |
| Pack each cell into 64-bit words, bucket in memory, and sort a bucket at a time | 9 bytes a row: 27 GB |

Where the rows do not fit in a quarter of memory, the input is read again for each range of buckets. That is slower than spilling
for text, but it is one loop and leaves no files.

Buckets are ranges of the long mode's rows, so each reads a small part of a 5 GB factor. Pure ranges would put a label that holds a
tenth of the entries into one bucket, of about 40 GB while it is worked on, so each label is spread over 16 neighbouring buckets.

## What was slow

The guess was that label look-ups would dominate. A profile put them near 5%, and the products of rows at about two thirds. The
products were done in chunks of 2^16 numbers to stay in the cache, and 12 threads spent their time handing over the interpreter lock.
Larger chunks helped until `product @ weights` grew large enough for BLAS to start threads of its own under each of ours.

30 million nonzeros, rank 32, 12 vCPUs shared with other work, one run each. Wall times were too noisy to compare.

| Chunk | Final sum | CPU seconds | Voluntary context switches |
|---|---|---|---|
| 2^16 | BLAS | 33 | 302,000 |
| 2^18 | BLAS | 23 | 77,000 |
| 2^19 | BLAS | 78 | 19,000 |
| 2^18 | `einsum` | 21 | 50,000 |
| 2^19 | `einsum` | 26 | 30,000 |
| 2^20 | `einsum` | 19 | 27,000 |

The last three are alike within the noise. 2^19 was kept: few hand-overs, at 4 MB a temporary array. Ten times the data took 175 CPU
seconds, so the cost is about linear; docs/results.md has that run.

## What it costs

It shares the readers and the losses' formulas with the fit, so it cannot catch a misread file or a wrong formula. The tests cover
those with dense sums whose formulas are written separately, and with the margins of known files.
