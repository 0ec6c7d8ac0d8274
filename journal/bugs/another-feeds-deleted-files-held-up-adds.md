# Another feed's deleted files held up every add

Status: fixed.
Cases: none

**Found by** independent testing of weekly use (model-run).

**How it showed.** With a key, each new `bus-DATE.csv` sorts before all `rail-DATE.csv`. Once one of those was dropped and deleted, every add was refused. So it was with a glob over `bus/` and `rail/`.

**Cause.** A file counted as deleted only below a named folder, and only folders told feeds apart.

**Fix.** A glob that matches its path shows it too, and what a name has before its date is part of its feed. A late file of the same feed is still refused.

**Test.** `test_deleted_files_of_another_feed_hold_up_no_add` in `tests/cli/test_tidied_folders.py`.
