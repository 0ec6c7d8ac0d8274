# With `--absent unknown`, a new label got a tenth of its level

Status: fixed. Cases: answers-9.

**Found by** independent testing of an analyst's quarter (model-run): 2.0 for 21.1, under `--fix` and `score`.

**Cause.** A new label of a fixed mode got its share of the sum, which is its level only if absent cells are zeros.

**Fix.** There it gets the level of an average label: 20.5. Its own mean would be better for an unusual label, but the dictionaries do not count cells.

**Test.** `test_a_new_label_among_given_cells_gets_the_level_of_the_others`.
