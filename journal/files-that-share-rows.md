# Finding the rows that two files share

A table beside its parts, or two exports whose dates overlap, is counted twice. The check must not depend on filters, formats, nodes or cuts, and must not read the input twice.

| Option | Finds | Why not |
|---|---|---|
| Compare the files' first rows (before) | A first part | Misses later parts, small parts, partitions |
| Read each file once more to compare | Everything | Doubles the reading |
| The k least hashes of all windows of rows, merged through the receipts | A shared fraction f, with probability 1 - (1 - f)^k | Sampling misses small overlaps, every window is a chance for a false alarm, and `fit`, `inspect` and `anomalies` would each need a last step |
| **Look for each file's first entries in all the others, while they are read** | Any shared stretch, since one of two overlapping files begins within the other | Chosen |

Only the last was built; the others were weighed on paper. Its refusal comes from the reader itself, so every command has it, with the line.

An entry's key hashes its labels, its value and its times to the minute. A window of 128 keys is their sum, so all windows of a batch cost one `cumsum`. A part that was picked out by a column is scattered
in its table, so 24 single keys in one batch also count, if they are timed events and occur at most 26 times in all, or if the searched file lies above the other's partitions. With keys spread at random, the worst density passes
that test about once in 10^9 batches (computed, not measured). Integer labels are hashed as numbers, unless the files' kinds differ.

## Cost

CPU time on one core of a busy machine, for 2 million rows of `benchmarks/readers.py`'s tables cut into two files, best of 3. The figures include the other new checks of the readers. One file has no search.

| Input | Before, ns a row | After |
|---|---|---|
| Four integer modes, Parquet | 34 | 54 |
| The same, CSV | 207 | 293 |
| Raw taps, Parquet | 82 | 123 |
| The same, CSV | 288 | 269 |
| The same, 2,000 small files | 485, and 1.7 s to open | 473, and 2.2 s |

With `--since` or `--until`, text is read until its first kept rows, up to 2 million rows a file, before the load reads it. `anomalies` on several files reads all modes, not only those of `--by`.

## Limits

The landmarks are stored with the job, so of more than 512 files a sample is looked for. A part of under 24 timed entries, or under 128 others, is too short to tell from chance. A copy in another order is found only by timed
entries, through a last step after the reading.

What the columns that are not fitted add, and the groups for exports that are sorted by card, are in [the bug's entry](bugs/shared-rows-counted-twice.md).

**At full size,** all fixes together took the weekly fit on one machine from 31.8 s to 37.6 s at the median of three runs in turn, and the worst run from 34.0 to 39.4. All of it is in the shuffle, 9.0 s to 14.5. We did not time this search apart from the readers' other new checks. The search was changed again after these runs. With the search in whole files, and on another seed, the medians were 29.3 s and 33.5 s, and the worst runs 33.6 and 39.3; on raw taps, whose landmarks have groups, 5.2 s and 5.3 s. The manual has those runs.
