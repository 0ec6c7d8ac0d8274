# A report gave the model's sums as the input's counts, and one component two counts

Status: fixed. Cases: pages-4, pages-6, and the report's part of analyst-5.

**Found by** independent testing of the pages (model-run).

| How it showed | Cause | Fix |
|---|---|---|
| "1 fewer taps, from 249,947 to 249,947", for 249,948 rows in both weeks | The totals were sums of weights, and three figures were rounded apart. | A result records the input's `total`. Without one, as from an earlier release, the page says "about". A difference is that of the printed figures, and the other counts are called approximate. |
| c1 had 29,220 taps in one place and 27,184 in another. | One is of its earlier pattern, held fixed, which only a footnote said. | Each such line says so, and so does the overview's column. |
| Under a ridge, "Taps" was 11% low. | The unit went by the loss alone. | It goes by `has_counts`. |

**Tests.** tests/cli/test_what_changed.py: `the_whole_is_the_inputs_own_total...`, `a_count_in_an_earlier_pattern...` and `shrunken_weights...`. The handmade results of tests/client/test_report.py now have totals.

**Cost.** `result.json` has format 2.
