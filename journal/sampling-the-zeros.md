# Sampling the zeros for the reported loss

The reported loss needs what all cells would cost if they were absent. [Sampled by the margins](bugs/sampled-zeros-gave-a-fit-above-one.md), that was several per cent of the fit off on clustered data. `verify` must find the same number from the export, also from parts that never meet.

Standard errors, in units of the fit, for a million draws:

| Loss | 20 clusters, by the margins | By the model | 3,000 riders, by the margins | By the model |
|---|---|---|---|---|
| `bernoulli-odds` | 0.030 | 0.0002 | 0.0002 | 0.00003 |
| `negative-binomial` | 0.0047 | 0.00004 | 0.00013 | 0.00003 |
| `huber` | 0.078 | 0.00004 | 0.0027 | 0.0001 |
| `beta:1.5` | 0.038 | 0.00000 | 0.0015 | 0.00003 |

| Option | Verdict |
|---|---|
| Give drawn nonzeros no weight, as training does | Not built. A part cannot tell which drawn cells are nonzero, since the draws need every part's margins. And the absent cells inside a cluster would be met as seldom as before. |
| Sum more tensors exactly | Mends this size and no other. Kept for half full tensors, where it costs at most twice the nonzeros. |
| Draw by each component | Kept. Components share their random numbers, so their order does not matter, and rounding moves few draws: `verify` differed by 1e-8 to 4e-6 of the loss. |
| Log links: climb from random cells to the model's peaks | Built and dropped. It missed whole clusters. For a true 60,242 its variants gave 52,000 to 72,000, and the worst kind of answer: 57,173 with an error of 136. |
| Log links: follow the model's fibres through some nonzeros | Kept: 59,940 and 60,134, with errors of 240, from a quarter of the draws. For `bernoulli-logit` the error is about 0.002 to 0.007 of the fit with as few. Climbing from those nonzeros gained nothing. |

A nonzero is such an anchor by a hash of its place, so parts can choose them alone. With many more clusters than anchors, the rest are met only by the margins' quarter of the draws.

## The rules today

- Losses with sampled zeros sum the cells with the largest margins, up to twice as many as the nonzeros. They estimate the rest from about a million, which training never sees. If the error exceeds 0.001 of the fit, they draw up to 16 times as many (4 times under a log link), or sum all. Under a log link they draw around up to 16 times as many nonzeros if the model has many separate peaks, and estimate any that remain out of reach from the nonzeros.
- `verify` draws the same cells, and then checks them against a second sample, or against all cells if there are at most 134 million. The two must agree within six standard errors or 0.001 of the fit. It also fails a fit that it cannot confirm to within 0.01. Both samples follow the model, so both can miss the same cells.
