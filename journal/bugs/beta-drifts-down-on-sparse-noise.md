# `beta` drifts down on very sparse noise

Status: open.

**How it shows.** On 20,000 random cells of eight modes, the center's fit falls from 0.614 after 11 exchanges to 0.594 after 60. A job ends on its best saved version.

**Cause.** [Only guessed](beta-on-many-sparse-modes.md): a step divides by a sampled rise. No fix was tried for lack of time.

**Test.** `test_beta_does_not_drift_down_on_sparse_noise` in tests/model/test_open_fits.py is expected to fail.
