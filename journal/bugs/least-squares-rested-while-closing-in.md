# Least squares came to rest while each round still halved its error

Status: fixed.
Cases: `test_new_samples_are_rebuilt_from_their_weights[gaussian]`

Found by a full run of the tests in a fresh clone (model-run): an exact tensor was rebuilt to within 0.059, where 0.05 is allowed.

**Wrong guesses.** We blamed `transform`, but its rows were the exact least squares for the factors. We then blamed load, but 175 runs, most of them six at a time on three cores, all gave 0.04017. That very run of 0.059 was never repeated. Another number of nodes changes the figure, and so probably does another team of searchers.

**Cause.** Rest was judged only against what the fit explains. A search leaves about a millionth of an exact tensor's deviance, so training ended at the first chance, after four exchanges, though each round still removed a quarter to a half of what was left. A cell's error goes as the root of that, and so was whatever the search had happened to leave.

**Fix.** Under `gaussian`, a fit is not at rest while a round removes a tenth of what is left, down to the gauge's rounding of 1e-7 (`model/control/stationarity.py`).

| The worst cell, over 30 seeds | Largest | Above 0.05 | Exchanges |
|---|---|---|---|
| Before, on three nodes | 0.134 | 6 | 4 |
| After, on one, two and three nodes | 0.021, 0.025, 0.016 | 0 | 4 to 8 |

**Test.** `test_least_squares_rebuilds_an_exact_tensor_whatever_its_search_found` has three of those six seeds. The first test's tolerance and seed are unchanged.

**Cost.** About three more exchanges on such a tensor. A fit that leaves over a two-thousandth of what it explains cannot meet the new condition while at rest by the old.
