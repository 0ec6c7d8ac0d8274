# A damaged copy counts as a copy until it is read

Status: what is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).
Cases: cluster 9; from the project's records (fault-tests.md, finding 4)

**How it showed.** With two copies, one disk was corrupted and the other wiped, and versions were lost.

**Cause.** Damage at rest shows only in a read, and each copy is read every 12 hours.

**What was fixed.** The moment when it matters most: whenever a file is found to lack a copy, by a loss or a drain, every remaining holder reads its own, and replaces it if it is unsound. Before, only the one that served the new copy was read, so a drain could end on a damaged copy. Tests: `when_a_copy_is_lost_the_others_are_read_and_mended` in `tests/simulation/test_repair.py`, and `a_damaged_copy_does_not_make_a_drain_safe` in `test_drains.py`.

**What cannot be.** If every copy but the damaged one is lost between two readings, the file is gone. Reading more often shortens that time and never closes it. It is the loss of every copy, which is not promised against. The job stalls, and nothing damaged is ever used.

**Cost.** A repair reads each affected file once more on each of its holders.

## The fix missed three machines, and was mended

Independent testing of this fix (model-run) drained one of three machines whose two fellows had damaged copies. It was called safe, and after its replacement the job could not be exported.

**Cause.** Copies were read only for a file with too few. Two machines are asked for two copies, so nothing was wanting. A file with a spare copy had the same gap.

**Fix.** The reading now goes by what happened: a file has a holder, found or recorded, that is no longer usable. A drain counts only copies whose reading succeeded; before, a failed request to read was ignored. The leader remembers what was read in each generation of the membership, or a machine that stays drained would have everything read every 2 minutes.

**Test.** The first three of `tests/simulation/test_replacing_machines.py`.

**Cost.** On three machines too, a loss or a drain has every file read once on each remaining holder. While a drained machine runs, its files are read again whenever a node comes or goes.

## Steps that give up a copy on purpose

Each was read again for a reliance on an unread copy, and none has one.

| Step | What it reads first |
|---|---|
| A drain | Every copy that stays, as above |
| A rebalance, and the dropping of a spare copy | Every home's copy, after the spares are marked: `test_nothing_is_dropped_for_a_home_that_is_full_or_has_a_damaged_copy` |
| `dataset unload` | Every copy of the week, unless its input is at hand |

`cluster forget` only lists the other copies, but it removes no file.
