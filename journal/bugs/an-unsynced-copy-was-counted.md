# A copy that was not yet synced could be counted

Status: fixed.
Cases: none

**Found** by a model-run check, in one of 3,400 fresh seeds: `python -m tests.simulation --seeds 1200077014`.

**How it showed.** A job ended on an earlier version, whose files it commits again. The record named a fourth holder, whose slow disk had the file but had not synced it. Three other copies were durable, so nothing was at risk in that run.

**Cause.** `Store.list_folders` listed a file as soon as it had its name. `durability.secure_again` and the repair count what is listed. So a copy under way could pass for the second one, if the others were lost just then.

**Fix.** A file that is being written, or whose write was given up, is treated as one that could not be read: it is listed only when no node has another copy. A damaged copy that is being mended still shows as damaged. Before an earlier version is committed again, each such last copy must be read, and is written again if it was in doubt.

Telling a first write from a repeated one would take a look at the disk before every write. Hiding both can only cause a needless copy.

**Test.** `test_a_copy_that_is_not_yet_synced_counts_only_where_there_is_no_other` in `tests/simulation/test_slow_disks.py`, and the seed in `test_known_seeds.py`. Both failed first.
