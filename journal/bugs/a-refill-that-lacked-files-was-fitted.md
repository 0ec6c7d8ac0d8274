# After `--refill`, days that lacked stored files were fitted as whole

**Found** by a model-run test of `e7d4e815`, with the weekly script and a typo in its weeks. None of these needs a fault.

| How it showed | Cause | Fix |
|---|---|---|
| One feed's files had been archived, so the refill did not name them. The next result had 3,500 of 4,200 taps, and no note. | The refill lowered the first date at once, and nothing looked at the files that it had not read. | The record lists, by week, the files that had stored rows in it. Until they are read, a fit of that week is refused as after an unload, and `--refill` with the date that it names and `--yes` says that the week is whole. Without `--yes`, a refill day by day said so on its second day. |
| A window into dropped days was told to add the files, which did nothing, or to say `--closed`, which published half of the taps. | The check of the period did not know of the drop. | A dataset's counts carry its first day, and the refusal names `--refill`. |
| Under `--no-reverts`, a refill was refused for a deleted file of five weeks before, probably since one of its taps was dated 2052. | Any week from the first date on counted. | Only the refilled weeks do. This has no test. |

**Rejected.** Refusing the refill itself would forbid one in several adds. Marking the weeks as unloaded would store their kept days again, if the drop ended within a week.

**My first fix went by the weeks in which a file had stored rows.** A new tester showed both ends of that. Files whose rows were dropped as they came were not waited for (2,100 of 2,800 taps), and after a drop within a week, the files of its kept days were. Each file now also notes the weeks in which an add dropped its rows, and the record lists those that a drop within a week has cut. At first the notes had those too. But then a drop replaced the notes, and a ledger that had gone back past it could unload no week, as `tests/simulation/test_partial_restores.py` showed. `just_the_files` in the same test file shows it.

**What stays.** An earlier release noted neither, so after its drop within a week, all of that week's stored files are waited for. A refill from within a week also waits for the files of its earlier days.

**Cost.** The record and a job's counts each have a new field, with a default.

**Tests.** `lacks_a_stored_file` and `told_how_to_take_the_drop_back` in `tests/cli/test_refills.py`.
