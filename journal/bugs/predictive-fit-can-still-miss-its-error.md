# A `predictive_fit` that is given can still be 0.02 to 0.04 off

Status: open.
Cases: pages-9 (single weeks)

From [the project's own measurements](../predictive-fit.md#a-figure-only-where-it-is-known): 6 of 118 figures on new seeds, and 2 of 12 sparse weeks at rank 16, the worst by 0.034.
Earlier, shuffled tensors with several long modes and over 2 million nonzeros were up to 0.042 too high; that was not measured again.

**Cause.** The stated error is two standard errors, so one figure in twenty lies beyond it. The folds' models share their data, so the standard error is also too small where a fit follows much noise.
On the large tensors no fit afresh is affordable, and no local step undoes a choice of optimum.

**Tried.** More folds left the worst week where it was: 0.027 low with 4, and 0.036 with 9 others. So the rest is probably the draw of the data.
Three standard errors would leave such a week without a figure, though half of them are within 0.01.

**Test,** expected to fail: `test_a_figure_is_given_only_if_it_cannot_be_off_by_chance`, in `tests/model/test_figure.py`.

**A bias on faint tables.** Independent testing (model-run) found the figure 0.03 too high on 4 of 4 tables of 200 x 24 x 14 counts with three patterns 25% apart, at rank 12. At rank 3 it is within 0.014. So too high a rank can be kept, at a true cost of about 0.01.
The estimated optimism is 0.034 to 0.059, and the true one 0.063 to 0.089. Probably the nine spare components are chosen for their noise, which a refit of the slices does not show.
`CHOSEN_NOISE` allows 10% for that, and these need 50 to 90%. It was not raised, since a constant set on four tables is a guess, and would withhold figures that are right.
The test, expected to fail, is `test_a_faint_table_has_no_wrong_figure[12]`, in `tests/model/test_held_out.py`.
