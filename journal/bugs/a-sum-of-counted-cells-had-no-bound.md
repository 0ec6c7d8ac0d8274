# The sum of the nodes' tables of cells had no bound, and its places wrapped

Status: fixed.
Cases: limits-1, limits-5

**Found by** a model-run review of 94699a4e, as a lead, and then by a model-run test at the limits.

**How it showed.** On 64 nodes, a fit of 1,900 journeys by origin, destination and hour lacked 243 of 1,759 origins, whose journeys counted at other stations. `expected --beside` reported 360 journeys that nobody had made. Apart from that, a fit with over 2^63 cells ended with an internal error.

**Cause.** Each node's dense table was bounded, but they were added into one dense table over all their labels, here 5 billion cells. Its places were cast to 32 bits. A second count, for a lost block, had no bound at all. The internal errors came from strides that were computed before the bound was asked, and from a plan of sums that took an axis without labels so far for one that makes every table small.

**Fix.** `totals` adds tables only while the sum has at most 2^20 cells, or 1.25 times those of the largest part, or twice those of all parts up to 2^27. Otherwise it adds each half of the list by itself. Relays pass on a list, and a block is built from one table after another. A second count halves its files until each table keeps the bound. Strides are computed when the first rows come, and an empty axis counts as one label.

**What was not done.** The tester's remedy was to estimate the union from the survey and to shuffle above a bound. The survey has the folded hours and not the table's, the bound depends on the grid, and neither a second count nor a query can fall back to a shuffle. Keeping tables apart serves all three.

**Tests.** `test_tables_with_other_labels_are_not_added_into_a_larger_one` in `tests/tensor/test_cell_tables.py`, `test_a_lost_block_is_counted_again_in_tables_that_keep_the_bound` in `tests/simulation/test_counted_cells.py`, `test_more_cells_than_64_bits_can_number_are_fitted` in `tests/cli/test_counted_cells.py`, and `tests/tensor/test_dataset_paths.py`.
