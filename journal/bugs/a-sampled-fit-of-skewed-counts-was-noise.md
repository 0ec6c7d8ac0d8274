# The sampled fit of skewed counts was noise, and `verify` passed it

Status: fixed.
Cases: losses-2a, losses-2b, losses-2c

**Found by** independent testing of the losses (model-run).

**How it showed.** On 11 million cells with one giant card, `beta:1.2` reported 0.4219 for a true 0.8750. The null loss could lie below the saturated one. Fits went back to earlier versions by such figures, and `verify` agreed.

**Cause.** A loss is the cost of all cells as if absent, less that cost at the nonzeros. The first was sampled and the second exact. At large counts they all but cancel, so the sample's error exceeded the deviance. `verify` allowed any difference within that error, and never checked the null loss's sample.

**Fix.** [The heaviest cells are summed](../summing-the-heavy-cells.md), and a score that is still imprecise is taken again from more cells. The three cases now match the sum over all cells to four places.
`verify` sums the null loss a second time too, and fails a fit that it cannot confirm to within 0.01, also in a result of an earlier release. It checks `total` and `saturated_loss`, which it had passed over. Its parts carry the total, as format 4.

The first form of this fix failed sound sampled results of e85b66e, as independent testing (model-run) found. `verify` asked for no heavy cells but still drew the new sample of light ones.

**Tests.** `tests/model/test_skewed_scores.py` and `tests/client/test_unconfirmed_figures.py`.
