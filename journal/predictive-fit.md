# A fit that says when there is no pattern

A week of bike trips with each column shuffled has a fit of 0.21 at rank 32, because every bike's row is fitted to its own fifteen trips. A figure that can be
trusted must score entries that the rows have not seen, within 5% of a job's time.

## What is held out

Holding entries out of the job itself would be exact, and would make every result worse or take a second fit. So the long mode's rows are fitted again on a sample,
which the kernel does in milliseconds. The other modes have still seen the held-out entries. Their rows are sums of counts, so an entry's own part can be subtracted.

To judge that, a tenth of the trips was kept from the whole fit and scored with the same smoothing. That is the "truth" below. All at rank 32, in one process.

| Estimate | Week | Week, shuffled | Month | Month, shuffled | Year | Year, shuffled |
|---|---|---|---|---|---|---|
| `fit` | 0.284 | 0.223 | 0.218 | 0.109 | 0.233 | 0.026 |
| Rows refitted; best smoothing of 48 | 0.129 | 0.063 | 0.143 | 0.030 | 0.217 | 0.006 |
| The same, less each entry's own part | 0.084 | 0.029 | 0.126 | 0.021 | 0.214 | 0.006 |
| Its truth | 0.023 | 0.000 | 0.079 | 0.000 | 0.205 | 0.000 |
| **Fixed smoothing, less each entry's own part** | 0.024 | -0.070 | 0.122 | -0.014 | 0.212 | 0.001 |
| The same, less twice its part | -0.042 | -0.125 | 0.100 | -0.029 | 0.210 | 0.000 |
| Their truth | -0.161 | -0.260 | 0.043 | -0.140 | 0.204 | -0.025 |

The first guess was that tuning the smoothing on the held-out entries is harmless, with two numbers against thousands of entries. It is not: heavy smoothing removes the
penalty for overfitting and keeps the leak, so noise scored 0.03 and the week preferred rank 32 to rank 4 (0.084 to 0.075; the truth is 0.023 to 0.069).
With light, fixed smoothing no shuffled tensor scored above 0.005, and the week prefers rank 4. It costs a good model under 0.01, and a result needs no further numbers to predict.

The leak that remains is the other modes' choice among optima, which no subtraction undoes. It is close to their number of entries over the number of counts, in nats a count.
Subtracting that was not tried on tensors with several long modes, where it would be far too much, and is not done. Subtracting twice an entry's part has no reason behind it.

Whole entries are held out, not single counts, so that the figure does not depend on the unit. That loses what repeated taps say of each other: 0.367 against a truth of 0.415 on
invented taps with three very busy cards.

## The scale

The deviance of a thinned tensor grows with the thinning, so the share on a tenth would be far below `fit` even for a perfect model. The gain for each held-out count is divided by the
whole tensor's deviance for each count instead.

## Other losses

They have no additive rows, and absent cells matter. Holding out a quarter of another mode's labels leaves two whole tensors, so the existing steps and scores serve unchanged. It is a harder
task, and nothing is subtracted from the other modes: a Gaussian fit to shuffled values with heavy tails scored 0.024, of a fit of 0.037, and one to normal noise 0.004 to 0.014, of 0.029.
