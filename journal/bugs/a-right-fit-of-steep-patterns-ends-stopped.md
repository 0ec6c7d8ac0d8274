# A right fit of steep patterns with a billion counts ended as `stopped`

Status: fixed.
Cases: losses-6

**Found by** independent testing of the losses (model-run), and before by the suite.

**Cause.** [The rule for drowned patterns](hubs-in-two-modes.md) looked at the data alone, and took the patterns' tail for other patterns beside hubs.

**Fix.** The doubt is that the hubs took components which other patterns needed. So the last refit now asks whether the model has one to spare: a component that is no giant, or one whose work the others could do (`training/several_hubs.py`). Here both components are different giants, and no fit of rank 2 could serve the rest. Two real hubs at rank 2 now converge too, in 20 of 20 seeds.

A fit of such a table at more than its own rank has a component to spare, and can still be doubted. None of 300 new steep tables was, about half of them with two components too many.

**What failed.** The doubt could be lifted where the fitted model leaves only noise, by Pearson's statistic. It does not clear this case at the usual three deviations, and a looser bound would be fitted to it.

| Tensor | Deviance over the planted model's | Standard deviations |
|---|---|---|
| This case | 1.19 | 14 |
| Hubs of 600 times, two tensors | 0.96 and 1.00 | -4 and 17 |
| Hubs of 1,500 and 10,000 times, four tensors | 1.15 to 2.73 | 434 to 2,450 |

**Test.** `test_nor_do_those_with_billions_of_counts_in_a_small_table` in tests/model/test_hubs_in_two_modes.py.
