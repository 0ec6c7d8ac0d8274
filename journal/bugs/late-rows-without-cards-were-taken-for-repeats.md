# In a dataset without cards, late rows were taken for repeats

Status: fixed.
Cases: none

**Found by** independent testing of weekly use (model-run).

**How it showed.** Of 1,000 late rows, 147 had the station and the second of one of 50,000 stored rows. The add was refused, and a fit took the files.

**Cause.** Rows that are equal in the stored columns were refused before whole rows were compared.

**Fix.** If [chance explains the equal rows](double-taps-let-repeats-in.md), the verdict of a fit counts. That needs the earlier files. If they are gone, or eight or more pairs of files share rows, the add still asks for `--allow-overlap`.

**Test.** `test_late_rows_are_no_repeats_in_a_dataset_without_cards` in `tests/cli/test_tidied_folders.py`.
