# `predictive_fit` was too low at a low rank, and on sparse tensors of full boxes

Status: fixed.
Cases: none; a lead that it is -0.1 on some well-fitted tensors

**Found** while measuring [its error](predictive-fit-is-far-off-on-small-dense-tables.md) on other shapes. On 144,000 cells at rank 1, where the model is the null model, it was -0.05.
On eight full boxes in a sparse tensor it was 0.81 under `gaussian` for a true 0.997, and 0.95 under `beta` for a true 0.89. All of these claimed a small error.

**Causes.**

- Every twentieth cell of a slice was held. With a last mode of 20 labels that is one whole fibre.
- The null model had seen the held cell, and the model had not. That counts most where much is left unexplained.
- A sparse tensor's held cell became a zero. In a full box, a zero pulls its rows down by its whole value, and the null model's too.

**Fix.** One cell is drawn from each stretch. On dense data, what the null model would lose without the cell is allowed for. And a held cell is filled, as in a dense table, wherever the model expects over half of the typical held value.

**What failed.** The null model's part was mended first, and left rank 1 at -0.05, which showed the fibre. For the boxes, a wider error was tried first. It only took figures away, and missed the largest tensor.

**Measured.** Over 247 fits that take the second method, the given figures' root mean square error went from 0.011 to 0.009 with the stretches, and to 0.007 with the null model's part; 203 had a figure, for 183 before.
Nine tensors of boxes under three losses are now within 0.005.

**Tests.** `test_too_low_a_rank_is_not_blamed_for_the_patterns_that_it_lacks` and `test_full_boxes_in_a_sparse_tensor_predict_as_well_as_they_should` in `tests/cli/test_figures_against_truth.py`.

**Cost.** Up to 11 more refits for such boxes.

**Left.** [Near-certain boxes under `bernoulli-odds`](near-certain-odds-spoil-the-smoothing.md).
