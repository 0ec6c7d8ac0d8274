# Reading input

Figures are CPU time on one core of a shared 32 vCPU Zen 4 machine. Runs of the same code differed by up to 40%, so
the comparisons below use shares within one profile where they can.

## Cutting a CSV file into pieces

Nodes read byte ranges of one file independently, but a line break may lie inside quotes, and a reader that starts in
the middle cannot see the opening quote.

| Option | Finding |
|---|---|
| Count quotes from the top while listing (`experiments/csv_quote_scan.py`) | 264 ms for a cached 252 MB file, against 3 ms for listing it now. That is a serial pass over all input before any reader starts, and one stray quote (`12" pipe`) flips every later answer. |
| One piece for any file with quotes | Not built. Arrow and R quote every string by default, so common files would be read by one core. |
| Find the state from the nearby text | Chosen. |

An odd run of quotes after an ordinary character leaves the parser outside quotes, whether it closes a field or is a
stray. A quote between a delimiter and an ordinary character opens a field. From the first such place, a regular
expression finds the end of the record. Both neighbours compute the same boundary from the same bytes.

If 128 KiB show neither sign, the boundary is the next line break, and that is a guess. It is checked: Arrow accepts a
quote that is still open at the end of its input, so each block gets one extra row, which an open quote would swallow.
A wrong guess is thus an error and never a wrong tensor. The same check catches files cut off inside quotes.

The costs are a limit of 128 KiB a row and a copy of each block that has quotes. Quoted taps took 330–346 ns a row
against 204–289 unquoted; how much of that is the copy was not measured. The property test ran once with 364 more
random files, each plain and gzipped, and 1,460 more seeds of damaged files, without a failure.

Rows carry no line numbers. An error counts the line breaks before its block, and walks that block with Python's `csv`.
So an error near the end of a large file rereads the file once, and clean files pay nothing.

## Where the time went

Parquet needed no work. On a generated day's file, Arrow's decoding took 14.6 of 20 ns a row, and widening to int64 took
3. I expected batches that fit the cache to help. They did not: 13.1 ns at 65,536 rows, 12.6 at a million.

For raw taps in CSV, the first profile (279 ns a row) had 123 in Arrow's parser, 55 in compute kernels, mostly trimming
spaces that were not there, and 12 in searching for a repeated header with the GIL held. Now NumPy looks at each cell's
first and last byte, and the header is sought in one parsed column. In the next profile (183 ns, parser 100) the two
took 11. What remains is mostly the parser. A native one was not tried, since the weekly input is Parquet.

The widest gap left is a single large gzip file, which one core reads at about 470 ns a row.

`pa.scalar` and `Array.to_numpy` import pandas where it is installed. `tensor/arrays.py` goes through buffers instead,
and a test checks that reading leaves pandas unloaded.

## Nearly unique columns

A trip's number must be refused as a default mode, and a rider's card must not. Counting distinct labels in a sample
fails twice. In a shuffled file with 40 million riders, nearly every sampled card is new. And in one day's file a rider
may really appear once.

The first is cured by scaling: both rows of a repeat must fall in the sample, so the share of repeats is multiplied by
the file's rows over the sample's. The second cannot be cured within a file. Each file therefore reports its 32 smallest
labels, and `merge_schemas` refuses only if those do not recur between files. The price is that a row number that
restarts in each file passes. That error is the cheaper one, because `inspect` shows the silly mode.

## Counting a long mode for `inspect`

I first extrapolated from evenly spaced pieces. From 3 of 30 million rows it gave 2.6 million riders for a true 400,000:
files split by day and sorted by rider seldom show a rider twice in a sample. Now the long modes' columns alone are read to
the end, into a sketch of the 65,536 lowest hashes. That gave 398,636, and the sampled run went from 0.3 s to 1.3 s on 12
shared cores.

## Many small files

10,000 CSV files of 100 rows, against one file of the same million rows; `fit --rank 2` on three cores of a busy machine.

| Step | Whole fit | Listing and schema | Shuffle |
|---|---|---|---|
| One file | 2.9 to 3.3 s | 0.1 s | 0.3 s |
| Files joined for the schema only | 30 s | 3.5 s | 23.5 s |
| Joined for reading too | 6.5 s | 3.0 s | 0.6 s |
| And listed without threads | 4.7 s | 1.3 s | 0.6 s |

A file cost over 2 ms before its first row, spread over header detection and dozens of Arrow calls, so no one
fix would do. Files that begin with the same bytes are joined below one header instead. Any error makes the run be read file by
file, so messages are unchanged. A resumed load needs each file's row count. No file has more rows than lines, so equal totals
prove that lines and rows agree; runs with quoted line breaks or empty lines inside are read singly.

The surprise was the pool of 16 threads that hides a cold disk: over cached files it took 3.6 s where one thread takes 0.64 s.
The listing now turns to threads once it has waited five times as long as it has worked. `verify` and `inspect` had the same
trouble in larger form, at 106 s and 284 s, and take 6 s each in runs.

Not joined: Parquet, uploads, and partitions with fewer than 16 files. The 1.3 s that remain are Python's time a file.

## Cases that the manual leaves out

- `inspect` estimates sizes above 65,536 labels, to about 1%.
