# `beta` drifted down on very sparse noise

Status: fixed.

**How it showed.** On 20,000 random cells of eight modes, the center's fit fell from 0.614 after 11 exchanges to 0.594 after 60. A job ends on its best saved version.

**Cause.** A row has ten entries, so its sampled rise is noisy, and a momentum of 0.95 piles that noise up. The controller dropped the momentum only after a round that lost 2%, and here each loses a tenth of that at most. [The guess](beta-on-many-sparse-modes.md) that the noise is a bias was wrong.

| Tried | After 11 exchanges | After 91 |
|---|---|---|
| As it was | 0.614 | 0.592 |
| A lower floor under the rows | 0.614 | 0.592 |
| A higher floor under the sampled rise | 0.623 | 0.602 |
| Eight times the draws | 0.642 | 0.640 |
| No momentum | 0.625 | 0.638 |
| **The momentum halved at each drift** | 0.614 | 0.637 |

**Fix.** Under the non-negative losses with sampled zeros, the momentum is halved whenever the gauge has lost a further 0.3% since its best (`DRIFT` in `control/controller.py`). The other two that work would slow every fit. On five modes the fit now reaches 0.465, where it fell to 0.431. Neither tensor is at rest after 100 exchanges.

**Cost.** Of the suite's 20 cases under these losses, with one seed, the rule acted in one. That took 19 exchanges for 18, and ended 0.02% lower.

**Test.** `test_beta_does_not_drift_down_on_sparse_noise` in tests/model/test_open_fits.py.
