# Counting each row once

## The problem

With a unique `tap_id`, 2,000 rows sent again in the next file and 5,000 repeated within one were all added up. The [search by landmarks](files-that-share-rows.md) looked only for each file's first entries, had six expected
failures, and where it did notice, `--allow-overlap` counted the rows twice.

## With a key

| The key | How it is settled |
|---|---|
| Has the slice mode's column, and the grid splits only that mode | In the slice, by a small hash table on the key's words. A row carries its piece and its place in it. A row that a filter left out is sent as *void*, so that it can still supersede. |
| Any other | The keys alone are shuffled first, by their hash, through the same lanes and tiles. Each holder keeps the places of the rows that lost, and readers ask for those of their pieces. |

The design shuffles whole rows by the key, and then again from the tiles. That was not built. In tiles by transaction the card would be a coded label, and each of 32 nodes would meet nearly all 40 million: 41 GB of tables,
by calculation. The list of losers is a few bytes for each correction, and it also serves `inspect` and `anomalies`, which build no blocks. Its price is a second reading of the key's columns, which for CSV is of the whole file.

The days of a result are now tallied when tiles are opened, since a superseded row's day must not count.

## Without a key

A load counts exactly, by file, the rows with an equal in the fitted columns. It looks only in slices whose sorted rows share a cell. The value is not part of that, because the next step needs the cells whose values differ too.
Above 0.1% of a file, whole rows are sampled by the hash of their cell.

**What chance explains.** For a distinct row with a copies in one file and b in another, and t the ratio of the files' sizes, take ab − (t·a(a−1) + b(b−1)/t)/2. If the files are drawn independently, its mean is at most 0
whatever their distributions, since the mean of two terms is at least their geometric mean. Divided by the root of its pairs, its variance is 1 for equal distributions. The sum must pass 5 deviations.

**Tables of counts** have no repeats within a file, so that test would refuse any two weeks. They are refused only if the shared cells agree in the value, not counting the commonest value.

| Tried | Result |
|---|---|
| Asking for agreeing values only where no time is fitted | Refused four operators' counts for the same days |
| Choosing the pairs of files by neighbours in a random order of each row's files | Missed a copied half among 30 weeks in two of four shapes. All pairs, from the rarest rows first, find it. |
| Comparing other columns as text, with regular expressions for idle zeros | Missed a date in another spelling and rounded fractions, which the landmarks had found. Times now go through the readers' parser, and numbers lose their fraction. |
| Skipping the sample where at most 25 rows have an equal | Missed a day of 24 stations that ends one export and begins the next |
| Times to the second in every case | Missed a copy that a spreadsheet had saved without its seconds. If one file has only minutes, all are compared by the minute. |
| Also testing with each column left out | Not built: regular commuters, whose rows differ only in an id and an unfitted time, would be refused |

## What changed for the worse

A column that is constant in each file is left out, since the time of an export must be. So one log for each bus, or one file for each direction with equal counts, is refused until `--allow-overlap` or `--key` is given.
The landmarks guessed these apart by whether the cell looked like a date.

A copy whose unfitted ids lost digits, or whose running number starts elsewhere than at 0 or 1, differs in a column, and is now added up unless a key is given. It has the bytes of other taps.

## Tests that were replaced

| Was | Is |
|---|---|
| `test_steady_logs.py`; in `test_next_forms.py`, one file for each vehicle and the two directions; in `test_shared_rows.py`, months, lines, trips and bands | "Refused until told, and right once told", in `test_shared_rows.py` |
| A copy whose long numbers lost digits is refused | It counts once by its key |
| A running number from 5,000, or of any name and type, sets no rows apart | One from 0 or 1 in text, or named like a stored index |
| Two tests of other subjects, whose files happened to share most rows | They say `allow_overlap` |

Four expected failures now pass as they stood: exports sorted by card without a fitted time, a shuffled part of repeating entries, a later part with another time of export, and a rewrite whose reader was lost.

### Second reading, by a model that did not write the change

| Change | Verdict |
|---|---|
| Vehicles, directions, months, lines, trips and bands are refused until told | Sound: an export's stamp has the same bytes. They were accepted before, so it needs the changelog. |
| `test_steady_logs.py` was deleted whole | Weakened without need: its refusals of stamped exports still hold, and its expected failure passes. They are back in `test_shared_rows.py`. |
| Long numbers that lost digits | Sound, and a real loss without a key, which the manual's bound names |
| Running numbers | Weakened: moving the file from Parquet to CSV hid that a numbering from 1 in Parquet had overlaps added up. [Mended](bugs/repeats-missed-and-imagined.md). One from 5,000 has an id's bytes. |
| `allow_overlap` in `test_inspection.py` and `test_misreads.py` | Sound: their assertions are unchanged |

## Cases that the manual leaves out

- Keys that differ only in leading zeros, in the case or dashes of a hexadecimal id, or in lost seconds are refused. A key that a file with seconds has too has not lost them. Up to 512 keys of each length and case are sought among all rows.
- If over 0.1% of a file's kept rows have another row's labels and time, it compares a sample of the rows in every column.
- An id is a column that is not fitted, and that is unique in 95% of its file's distinct rows.
- Row numbers, case, leading zeros, the spelling of a time or a truth, and a number's fraction do not count as differences.
- A file beside its compressed self, such as `a.csv.gz` beside `a.csv`, is refused even then.
- For `--order` by a column that is called `name` or `added`, write `NAME` or `ADDED`.
- Two files with the same name in two formats count as copies. Files that differ only in a column that is constant in each, such as one log for each bus, need `--allow-overlap`.
