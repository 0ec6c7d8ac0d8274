# An id with marks erased nobody

Status: fixed.
Cases: none

**Found by** independent testing of the fixes to options and dates (model-run).

**How it showed.** `1234 5678 0001`, `700,001.00` and a padded `700,001` erased nobody in a column of integers, and counted as absent. So did `C-7` beside `C7` in a column of text, and a plain id where the input had the marks.

**Cause.** Only bare groups of three were known, and only on the list's side. A column of integers had no doubts at all.

**Fix.** `labelling/marks.py` has one rule for datasets and results. Ids with the same letters and digits may be the same, unless both have marks in different places, as `1-23` and `12-3` do. Such an erasure is refused, and so is a later add that brings such a spelling. In a column of integers, thousands and three or more groups of four are simply read. `700.001` and `700.000` may be thousands or decimals, so they are refused if the thousands are an id.

**What failed.** At first a plain id had a fourth digest. That took an add after a year of erasures over its bound of 60 MB from the leader. Then an id with marks had up to six, and independent testing of the fixes (model-run) found an erasure of 20,000 UUIDs or ids like `C-123456` refused as too large. Now such an id has no second exact digest, and the places of its marks are taken from its loosest form, so that one digest does the work of two. Stored integers are looked up as text.

**Not covered.** A listed decimal loses its idle zeros first, so `08.15` meets `815` and not `08-15`. Zeros before the first of several groups count, so [`70-0021` is not `0070-0021`](zeros-before-a-first-group-erase-nobody.md). Letters are no marks, so `R700001` is not `700001`. An earlier erasure knows only the spellings of its time, until it is repeated.

**Cost.** Once a dataset has an erasure, an add spends 2 to 3 µs on each distinct id with marks, for 0.2 to 0.9 (300,000 ids, one run on a busy core). Other text is looked up once more, and an integer takes 0.14 µs for 0.02 (a million, one run). Where `A-1` and `A1` are two people, an erasure of one needs `--exact-labels`. So it does for ids of ten digits or more that differ only in the places of their marks, as `192.168.1.110` and `192.168.11.10` do, since a phone number is grouped in many ways. Of 300,000 ids made of an agency and a serial number, 1,047 of 12,500 listed ones were doubted so.

**Tests.** `tests/cli/test_erased_marks.py`, and `test_a_card_in_groups_of_four_is_erased` in `tests/cli/test_said_and_stored.py`.
