# `verify` held every row of a giant card

Status: fixed, but for values that are both fractions and of both signs.
Cases: K44

**Found** by reading the code. A range takes 8 bytes a row until its cells are summed, and a card's rows are all in one range. A card for cash fares with a tenth of 5.4 billion taps would take 4.3 GB on one node, though it has at most 18 million cells.

**The fix.** Once a range holds 33 million rows, and twice as many as it last had cells, it replaces them by its cells (`Gathered`). A usual range of 11 million rows does no more work than before.

The first fix covered one path of three, and only the non-negative losses. Now:

- A node that reads files through the exchange takes each reader's rows as they arrive. It holds those of at most 16 readers beside its cells, so on fewer nodes this gains little.
- On one machine, a round of buckets does the same at twice the rows that it expected.
- It is the values that decide, and not the loss. Whole numbers, and values of one sign, cancel or not in any order.

**What is left.** Whether 2.9 three times and −2.9 three times make an entry depends on the order of adding, and the number of nonzeros must be exactly the fit's. So a range that has seen both a fraction and a negative value keeps its further rows. If it has summed some already, it is read again. At first we let that pass as rare, but a model-run reading of the fix pointed out that it could fail a right result.
Summing each sign apart was considered. It needs an allowance in the count of nonzeros, which is exact today.

**Tests.** `test_a_range_holds_a_giant_cards_cells_and_not_its_rows`, with an expected failure for what is left, and `test_a_giant_cards_rows_stay_within_the_memory`. `test_refunds_that_come_after_rows_were_summed_cancel_as_in_the_fit` has the second reading. They lower the limit. No card of that size was run.
