# A block on disk failed its load

Status: fixed, before any release had it.

**Who found it.** A model, which reran the earlier cases half an hour after 19487e48. Cases core-1a and core-1b fit 48 million nonzeros on machines of 500 MB.

**How it showed.** Any fit with a mode such as `station` whose block did not fit in memory ended with "internal error: Build failed: ArgumentError".

**Cause.** 19487e48 began to bound each label's busiest riders, and gave the whole block to C for that. A block in pages has no address. Its author had run only tests whose blocks are in memory.

**Fix.** `_largest_sums` in `tensor/labelling/users.py` reads 65,536 entries at a time, in whole slices, whether or not the block is in pages. A longer slice is summed in pieces. The look at a giant slice had read all of it, and now takes its sample directly.

**Test.** `test_the_busiest_users_sums_are_bounded_and_closely_if_all_are_read` now also runs on pages, and with slices that are longer than a piece. Tests of spilling in `tests/tensor/test_long_keys.py` and `test_empty_cells.py` had failed too.

**Rerun.** The job of core-1b now loads in 26 s and trains. On three busy cores it reached its time limit before the case could kill a machine, so the case itself was not staged.
