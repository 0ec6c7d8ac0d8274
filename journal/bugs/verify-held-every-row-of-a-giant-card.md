# `verify` held every row of a giant card

Status: mended where a node reads a dataset's range of cards, under a non-negative loss. Rows that come through the exchange, as those of files do, still arrive whole.

**Found** by reading the code. A range takes 8 bytes a row until its cells are summed, and a card's rows are all in one range. A card for cash fares with a tenth of 5.4 billion taps would take 4.3 GB on one node, though it has at most 18 million cells.

**The fix.** Once a range holds 33 million rows, and twice as many as it last had cells, it replaces them by its cells. A usual range of 11 million rows does no more work than before. Signed values are all kept, since their sum depends on the order of adding, and must be the fit's.

**Test.** `test_a_range_holds_a_giant_cards_cells_and_not_its_rows` lowers the limit, and compares the sums with those of all rows. No card of that size was run.
