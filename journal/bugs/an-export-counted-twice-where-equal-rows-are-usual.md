# An overlapping export counted twice where equal rows are usual

Status: fixed. [One test of chance](../telling-a-copy-without-ids.md) has since replaced the rules below.
Cases: K15

**Found by** a model-run reading of the manual of `94699a4e`.

**Cause.** Feeds without cards need `--equal-rows-are-usual`, which turned the whole check off.

**Fix.** That a row equals a stored one tells nothing there, but how often it occurs does. For each new file, stored file and day, `tensor/stored/copied_days.py` counts the rows that both have equally often. A copy has all of them so. Between independent files with Poisson counts it is at most 37%, by calculation. An add is refused from 80% and 50 rows.

**Rejected.** Refusing a file whose rows all equal stored ones needs no threshold. But it refuses three late rows, and passes an export that has one new day. Two tables of counts have each cell once, so they are not compared.

**Cost.** Such an add now reads the stored rows of its own days, as other adds without a key do. That was not timed.

## Several files, and one add

The first fix held each new file against the stored ones. A day that came again in two parts matched in neither, and the files of one add never met.

**Fix.** The new files are now also counted together, as the stored ones were. Two files of one add are compared in the rows that no third file of it has. A chain of overlapping exports has such a day at its start, however wide they are.

**Rejected.** Comparing every pair of new files would refuse an ordinary export. A writer that sorts its rows and deals them out in turns to k files gives neighbours equal counts in about (k - 1) / k of the rows, which passes 80% from five files on. With exactly two it is half. This was calculated, and not tried. [Two dealt files were then refused](a-second-tester-of-the-fixes-of-adds.md), since it is half only on average.

**Cost.** The share needs all of a file's rows, so such an add of several files no longer stores its bulk unseen. Shuffling and writing four files of a million taps, with times to the second, took 0.27 to 0.29 s of one core without the option, and 0.78 to 0.88 s with it (2.0 to 2.5 s before it skipped the comparison with no stored rows). With whole hours, where no row is of the bulk, it took 0.8 s. Each was run three times on a busy host. Other datasets pay nothing.

**What stays.** These count twice unasked: tables with a column of values or without dates; parts of a day under 50 rows; a day that comes again in several files, if the add has another feed's rows of that day too; and within one add, a day that three files have, or one file and several parts, if no other day gives it away.

**Tests.** Those with `USUAL` or `equal_rows_are_usual` in `tests/cli/test_known_files.py`. `tests/tensor/test_many_copies.py` holds the counts of crowded labels against the plain path's.
