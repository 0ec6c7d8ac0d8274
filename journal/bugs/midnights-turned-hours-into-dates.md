# One file of midnights turned every file's hours into dates

Status: fixed.
Cases: none

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** Hourly counts in one CSV file an hour, written by pandas and fitted with `--modes time,station`, ended with status 0 and 2 labels of time instead of 48. `verify` agreed. b34adea was right, unless the midnights were the first 100 cells of a longer file.

**Cause.** pandas and R write a column that holds only midnights as bare dates. That file's column was taken for dates, and [the rule that one file's type holds for all](one-label-in-two-types.md) then read every file so.
The reader of dates drops a time of day, which is right only if the user asked for `time:date`.

**Fix.** A mode says whether its dates were asked for or only inferred. Inferred ones are not imposed where over a tenth of some file's sample has a time other than midnight. Otherwise such a time is refused with its line.

**Wrong guess.** The refusal alone would have been shorter, but it refuses files that b34adea read rightly.
At first one such cell sufficed. The same tester then had a single corrected cell turn a column of dates into text.

**Cost.** A file whose first 100 cells are dates and whose later ones have times was summed by day. It now has a label for each time, or is refused. `time:date` gives the old tensor.

**Tests.** `tests/tensor/test_other_spellings.py`: `test_a_file_of_midnights_does_not_turn_hours_into_dates`, and the next.
