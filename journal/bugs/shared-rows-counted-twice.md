# Rows that two files shared were counted twice

Status: fixed, by [a key or a refusal with a stated bound](../counting-once.md). The search that is described below is gone.
Cases: input-10, input-11, input-20, input-18 (the table beside its own partitions)

Found by independent testing of the readers (model-run). A table beside a later part of itself gave 90,000 taps for 60,000; beside its small parts or its partitions, twice its total. `--since` switched off even the checks that existed, and
48 files beside their `.zst` copies passed on 1 to 3 nodes, but not on 8.

**Causes.** Files were compared only by their first 256 rows. Those were hashed after the filters, which left none of a sorted file; not at all for small files that a node read as a run; and only within one partition.
A file's likeness held its length, which only gzip gives without decompressing.

**Fix.** Every batch is searched for the first kept entries of the other files ([the design](../files-that-share-rows.md)). The opening is taken before the filters. Likeness is of the first 64 KiB alone, and the whole
content settles it. A refusal names the line at which the other file begins.

**What failed.** The new property test found a part that went unnoticed: its truths were the text `True`, and the table's were booleans. They now hash alike.

**Test.** `tests/tensor/test_counted_once.py`; the hazards `copy`, `part`, `whole` and `overlap` of `test_any_form.py`, also on a cluster.

**Cost and limits** are in the design entry.

**False alarms.** A second independent test (model-run) had ordinary files refused. 28 days of a timetable, fitted by station and hour, began with the same 140 entries. A month's partition had 24 pairs of bike and subscription
that the file of earlier months also had. The search saw only the fitted columns, and the rows differed in their dates. `anomalies` then advised an option that it does not have.

Now a landmark also keeps hashes of the other cells of its first and last row (`tensor/input/other_columns.py`). My first version kept the cells themselves, which would have put private columns into the ledger. Where it seems to be found, the piece's other columns are read, and one that has neither cell rules it out.
The comparison of openings does the same. A file counts as lying above a partition only if it has that column. The advice names `fit`, from whose result the later commands have the option.

| Option | Why not |
|---|---|
| Hash all columns into every key | Reads columns that no fit needs, and one time in two spellings would hide a copy |
| Go back to 256 entries | Moves the false alarm from 7 stations to 13 |
| Let any other column decide, always | Two exports differ in their row numbers and their time of export. So running numbers, cells of different forms and timed single events are exempt |

The cost: up to 12 more columns of each file's first rows are read, and a piece's other columns after a match. Untimed exports that overlap, and have a column such as the time of the export, are added up again.

**A miss.** The same test had two exports of real trips, each sorted by bike, with two days in both: 2,411 trips counted twice. Only a quarter of either's first rows were shared, and a group needs all 24.
Accepting a share of a group would have given up the bound on chance. Instead a timed file that is not in order of time has two more groups: the earliest and the latest of its first 2,048 entries.

**Open.** Such exports where no time is fitted. They have an expected failure in `tests/tensor/test_shared_rows.py`, beside the tests of the above. Two weeks of the same commuters have the same untimed entries, so single entries prove nothing there.
A time that is not fitted could tell. Reading it everywhere would slow every such fit. Comparing only the files' first 2,048 rows by it would take 8 kB a file, and a new bound on chance for dense files. Neither was built.

**A copy in another order.** A group had to lie within one batch, so a large table beside a copy that was sorted by card, or shuffled, was added up: the check depended on how files are cut. Now each batch reports where it met the entries of a timed
landmark's first group (`tensor/sightings.py`). The reports are joined with the rest of what the readers saw, and `fit`, `assign`, `inspect` and `anomalies` apply the same rule to a whole file: all 24, and at most 26 in all.

| Option | Why not |
|---|---|
| Read a whole file again when a batch meets one entry | Tables without the card meet entries by chance in most pieces, and each would read a file again |
| Compare the sum of each file's keys | Exact, and needs no times, but finds only whole copies |
| Report sightings by the 32-bit keys that a landmark had | By calculation 8,600 false ones in 3 billion rows, sent to every block. So a landmark keeps 96 more bytes, and sightings are of whole keys |

A landmark with over 130 sightings, its own among them, is dropped as common, so six or more copies in different orders can pass. The refusal comes after the reading, not during it, and names no line.
`tests/tensor/test_scattered_rows.py` has seeded orders, parts and chance meetings; 11 of its 12 seeds fail without the fix. Its first form cut files so finely that no first batch had 24 rows, and so failed with the fix too.
`tests/cli/test_reordered_copies.py` shows it on a cluster.

**The cure for false alarms let whole copies through.** A third independent test (model-run) exported a week of hourly counts twice, with a column `exported`: 403,632 counts for 201,816. A copy whose unfitted 18-digit tickets had kept 15 digits
also counted twice. b34adea refused both. One differing column overruled any number of equal entries, and times on a 5-minute grid were not exempt. Three changes:

- Openings are compared without the other columns again, as in b34adea.
- Where a dated time is fitted, only the columns of a file's folders can rule its landmark out.
- Other cells are compared by the first 12 digits of each number.

The cost: days of a timetable whose first 256 entries are equal need `--allow-overlap` again, or their date among the modes. Nothing in them differs from an export that was made twice, and a refusal is the smaller harm.
A test that demanded that they be read now demands the refusal, and that days with 250 equal entries be read. The new tests are in `tests/tensor/test_near_misses.py`.

**Also open.** Without a fitted date, a later part that differs in a column such as `exported` is added up. It has an expected failure there. But for that name, it is a timetable whose second day begins later. By reading, added up too are such copies among small files that are read together, or whose first rows are equal only after a filter.

**Counts by hour or day, sorted by station or card.** Independent testing of the clients and connectors (model-run) had two such exports with two days in both: 32,149 taps for 28,146. Only timed events had the groups of the earliest and the latest entries.
Dated slots that are not in order of time have them now. Unlike events, slots can be equal in different rows, as the taps in and the taps out of a day, so a column that is not fitted may rule such a group out. For independent counts the bound on chance holds,
since an entry has its count in its key. Tests: `tests/tensor/test_next_forms.py`. The cost: two such files with 24 equal entries, which differ only in their names, need `--allow-overlap`.

**One file for each bus was refused,** where b34adea read it. The same test had a row a minute, fitted by route and hour. The bound on chance assumes random arrivals, and a log has every minute once.
A file now counts as steady if its first 256 entries are of at most ten kinds, and half of them recur just as often a fixed time later; of random arrivals at most 28% do (computed). If any file is steady, entries of so few kinds
are ruled out by any other column without dates, in whatever form, since one fleet has ids like `7`, `E12` and UUIDs. It is the searched file that must be steady: a patchy log lies within every whole one.

| Option | Why not |
|---|---|
| Let other columns always decide | It let re-exported copies count twice, above |
| Do not look for steady logs at all | Adds up their overlapping exports, even without another column |
| Few kinds alone, without steadiness | Hourly counts that are sorted by station have few kinds too |
| Read small files singly once they are suspected | Built first: 30.6 s for 1,000 logs of 900 rows, against 1.6 s with b34adea. The joined files' ids are now compared in place: 5.1 s. |

Tests: `tests/tensor/test_steady_logs.py`. **The data cannot tell the rest.** Two exports of a steady log with a column `export` of 0 and 1 are, but for that name, two buses' files. They are added up, as by b34adea, and have an expected failure there.
Buses that have no other column, or only floating point in Parquet, are still refused, and so are two that begin in the same minute, as by b34adea. A log with three or more rows a minute has too few distinct entries to be looked for.

**Files for time slots were refused for one slot's form.** Midnight was taken for a bare date, and `off-peak` had another form than `peak`, so those cells proved nothing. Midnight now compares with dates and with times, and hyphens between letters are spaces.
Other mixtures, such as `7-9` beside `22+`, still need `--allow-overlap` if the slots share 128 entries.

**That fix took its other cells from the wrong rows.** Independent testing of this fix (model-run): real trips in quarter-hours with an unfitted trip id passed in 6 of 12 fortnights. The cells were those of the file's rows 1 and 256, which need not be shared, and so ruled a true match out. They are now those of the
earliest and the latest row. The refusal also named a node's copy of an uploaded file, and now names the user's. The same test saw a shuffled copy of real trips pass in 2 of 12 periods where the bike was not fitted, because such entries repeat.

**Copies whose entries repeat.** A landmark's entries are now counted in its own file too, and a file that has each of the 24 just as often is a copy. For independent arrivals each count agrees with a chance of at most 0.37, so all do about once in 10^10 (computed).
Of 24 pairs of shuffled copies of real trips, fitted by station and hour, 16 passed before and none now. No split of those trips into four was refused, in 12 tries. Test: `test_a_shuffled_copy_is_refused_where_entries_repeat`.
Only 32 landmarks are counted so, since 512 would add 100 kB to every block's report, and no steady log is. Entries that occur three times or more on average are still too common. A shuffled part of repeating entries has an expected failure beside that test.

**What a test of the steady logs' fix found** (model-run). Two exports of one log were added up where a column held the date of the export as `20250310`, `10-Mar-25` or seconds since 1970, since that passed for a vehicle's id. Those count as dates now, and IP and MAC addresses no longer do.
400 Parquet logs of one route took 25.2 s to fit, against 2.4 s with b34adea, because every landmark was met and ruled out in every file for each row. That is now decided once for each file: 9.6 s (one run each, three cores of a busy machine).
Not mended: two exports of a log whose only other column is respelled (`Y`, `true`) are added up. Coupled cars that log over ten kinds of entry, and vehicles whose ids differ only after the twelfth digit, need `--allow-overlap`.

**A day that ends one export and begins the next** was counted twice if the files were sorted by date and the day had under 128 rows: 16,836,991 for 15,802,678, from independent testing of the clients and connectors (model-run).
We had given the earliest and latest groups only to unsorted slots, thinking that windows cover the sorted. All dated slots have them now. The cost: sorted files of slots that share 24 equal entries, and differ in no column, need `--allow-overlap`, as unsorted ones did.

**Monthly files were refused** in the same test, where the month was a Parquet decimal or float, or came after twelve other columns. Whole numbers of those types count now, and the twelve are chosen from 32. Both have tests at the end of `tests/tensor/test_shared_rows.py`.

**The cure for the shared day was too wide.** The same tester had sorted files refused whose entries each count 1, such as the stations that each line served: any full table has all 24. Sorted slots now need eight distinct values in a group.
Where they have those, a column of dates such as `exported` no longer rules the match out. Still refused, and read by b34adea: a timetable that is cut by size and fitted by date without its trips' times, where 128 entries in a row recur in another part. It needs `--allow-overlap`.

**And reading floats let a rounded excerpt count twice,** as the same tester showed: a CSV part with `km` in two decimals, beside its Parquet table. A column of numbers that holds any fraction now rules nothing out.

**The last test of these fixes** (model-run) fitted 336 Parquet files with 20 unfitted columns in 13.7 s, against 2.1 s with b34adea, since each column of each file compiled eleven patterns. All columns are now spelled at once: 3.7 s against 2.9 s (one run each, on a busy machine).
A band of hours such as `07:00-09:00` had passed for the time of an export, and no longer does. Reading 32 columns has one more cost: a wide table's last column `exported` now sets undated copies apart, as it does in a narrow one.
The test for that change also showed a crash on an unfitted Parquet column that is not UTF-8 (`test_an_unfitted_column_in_another_encoding_hinders_nothing`).
