# `huber` with a small threshold drifts where cells are unknown

Status: open. It is fixed where at least one cell in 64 is nonzero.
Cases: losses-5

**Found by** independent testing (model-run). The tensor is 1,200 x 48 x 20 counts in six districts, whose rates differ up to 243 times. `--unknown` gives 15% of the last two modes' pairs a weight of 0, 1/8 or 0.6.
Under `huber:0.1` at rank 8, three runs that a time limit ended had 0.7181 after 30 exchanges (with `--memory`), 0.7173 after 356, and 0.7137 after 2,904. Each said that it had not converged, and `verify` and NumPy agreed with its loss.

The complete data converge in 60 exchanges. With the list and a threshold of 1, it takes 664.

**Cause.** Sampled steps take the absent cells' cost as the sum of all squares, less a sampled correction. The model is free to grow at cells that were hardly observed, and the correction's noise grows with it. In one process the fit fell from 0.53 to -0.57 in 600 exchanges, with values of 1,500 at dark cells.

| Tried, in one process | Fit |
|---|---|
| The unobserved squares in closed form | -5.4 after 400 exchanges |
| And each shared row's step bounded | 0.66 after 16, and -0.02 after 300 |
| And the sample's ratio weighed by the mask | 0.65 after 32, and 0.19 after 300 |
| No closed form: only the drawn cells' own slopes | About 0.70, with no rest in 600 |
| The same with shrinking steps | "Converged" at 0.712 after 585, over 1% short |
| Every cell visited | 0.716 after 17 |

**Fix.** With unknown cells, and values far above the threshold, a block visits every cell if it has up to 64 for each nonzero, where the usual bound is 8. The case converges at 0.7208 in 34 exchanges.
Doing so for small values too left a filled-in level 5.6% low after 40 exchanges, which a test forbids, so those are still sampled.

**Cost.** Such a pass visits up to 64 times as many cells as nonzeros.

**Open.** A sparser tensor still drifts. Both tests are in tests/model/test_huber_with_outages.py, and the second is expected to fail.
