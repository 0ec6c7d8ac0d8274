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
| Pack each cell into 64-bit words, bucket in memory, and merge a bucket at a time | 8 or 9 bytes a row: 24 to 27 GB |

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

The last three were alike within the noise. At full size this form took 338 s and 32 CPU minutes, several times the fit.

## Native loops

Two things held the interpreter lock: `bincount` and the other short NumPy calls, and a Python loop over every batch for every bucket,
which grows with the square of the input (4.5 million turns at full size). Processes in place of threads would have had to share 27 GB
of buckets, and would have saved no CPU time. So the loops over rows moved to C that shares nothing with the fit's: the label lookup,
packing, finding repeats, the model's value and the margins. The losses' formulas stay in NumPy, written once. A small count now rides
in its key's spare bits, so a row takes 8 bytes.

301 million nonzeros, rank 32, 2 vCPUs of a busy machine. Every form gave the same loss, to all 16 digits.

| Form | CPU seconds | Holding the lock (`py-spy --gil`, one thread) |
|---|---|---|
| NumPy | 85, 85, 90 | 6.5 s |
| C loops; `ndarray.sort` finds the repeats (`experiments/sorted_buckets.patch`) | 57, 60 | |
| C loops; hash tables find the repeats | 27, 30, 31 | 1.6 s |

The guess was that NumPy's vectorised sort would take 5 ns a key, and that no code of ours could pay for itself. It took 30% of the whole
run. On this Zen 4, NumPy 2.4 sorts 2 million int64s at 58 ns each with AVX-512, and at 11 ns with that switched off (`argsort`: 104 and 37).
Repeats need no order, only to meet. So a bucket is cut into 1,024 groups by the long mode's rows, and each group gets a hash table that
stays in the cache. That also serves keys of several words and values of any type by one path, where sorting needed three. The last row of
the table also has a faster loop for the model's value and a direct table for integer labels with few gaps.

With text labels in shuffled rows (30 million), the gain is smaller: 7.8 CPU seconds against 14.6.

This form was measured only on 2 cores. Ten times the lock's 1.6 s suggests that full size cannot go much under 15 s however many cores there
are, so on 32 the lock is probably still the bound. No one call holds it for more than a tenth of that time.

## Input on the machines' own disks

That is the weekly job's case, and rows of one cell may be on different machines.

| Option | For | Against |
|---|---|---|
| A second kind of job, with its own shuffle | Every figure, for every loss | Its own record, recovery and simulator coverage; and it would share the cluster's transport with what it checks |
| Parts that carry their cells, 8 bytes each | The same | 24 GB to gather at full size, more than the input's Parquet files |
| Parts that carry sums and margins | A few MB a machine | Cannot merge a cell that is split between machines |

Only the last was built. It is safe because a split cell always shows: the parts' nonzeros then add up to more than the reported `nnz`. A fit that had lost cells would
look the same, so the parts also count their nonzero rows, which must equal `nnz + repeats`. The Poisson losses are linear in the count, and stay exact. For the others `verify` refuses.
Files split by day, with an hour-of-week mode, have no split cells within a week.

Margins have to travel, since the null loss and the sample of zeros depend on them. A null loss that needs each entry again, with the whole tensor's margins, would take
a second round over the machines. It is reported as not checked instead; the full tensor's needs only the margins.

The full tensor's machines have 4 GB and its long factor 5.1 GB. So a part first collects its own labels, and keeps only their rows as the factor streams by. That reads the input twice:
eight parts of 301 million nonzeros took 105 CPU seconds in all, against 46 for `verify` in one piece, with the same loss to the 10 digits shown. A part of 7.3 million, about one of 512 machines' share,
took 4.6 s and 0.46 GB on one core with 4 million riders. With 40 million, on the real machines, it took 9 s. Copying seven results (12.6 GB) down a chain of 512 machines took 390 s, far longer than checking them.

One machine's files can show less than the job knew. `01/02/2025` alone has no order of day and month, so `result.json` now keeps the order. A rider who travels once a day is nearly unique in one
day's file, so `verify` no longer applies that refusal.

## What it costs

About 300 lines of C, among them a second hash table of labels, which is the price of independence. It shares the readers and the losses' formulas with the fit, so it cannot catch a misread file or a wrong formula. The tests cover
those with dense sums whose formulas are written separately, and with the margins of known files.
