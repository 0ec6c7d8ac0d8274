# `huber` with a small threshold drifted where cells are unknown

Status: fixed.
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

A sparser block takes the same reweighted steps on eight drawn cells for each nonzero, with no closed form. That is the table's fourth row but for the Hessians, which are now of the drawn cells too, and the number of draws. The two were not measured apart. In one process, at rank 8, for up to 600 exchanges or 20 s:

| Tensor, and its cells for each nonzero | Closed form | Drawn cells | Every cell |
|---|---|---|---|
| Districts, 17 | -0.12 | 0.780, converged after 50 | 0.780 |
| Districts among 400 stations, 132 | 0.40, "converged" | 0.768, converged after 51 | 0.769 after 30 |
| 2,000 riders, 52 | 0.01 | 0.309 after 90 | Too slow to tell |
| The same in tens | -0.59 | 0.262 after 60, and rising | Too slow to tell |
| The same in tenths, with outliers | 0.174 | 0.194, converged after 78 | 0.194 |

Halving the momentum at each drift, which mends `beta`, did not help the closed form. With the thresholds of listed steps, the drawn ones had not come to rest on the second tensor after 525 exchanges.

**Cost.** A pass visits up to 64 times as many cells as nonzeros. On the riders a drawn pass takes about four times as long as the closed form's did.

**Tests.** tests/model/test_huber_with_outages.py.
