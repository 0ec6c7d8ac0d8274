# Local steps on wide tensors

## The problem

A wide block has two or three entries for each row, so it is one mini-batch, and `elastic` was `sync`. An exchange on 1 Gbit/s takes several times a pass. Local steps should pay here if anywhere.

## The options

16 blocks in one process, rank 16, from a search's 1,024 to 8,192 busiest rows. The tensors are `wide-three` (3 million nonzeros), `routes` (8), `skewed-three` (5.5) and one of `wide_tensors.py` (10).
Each cell has the exchanges until the fit converged, and its fit.

| Period | `wide-three` | `routes` | `skewed-three` | `wide_tensors` |
|---|---|---|---|---|
| One pass | 13, 0.09737 | 9, 0.20090 | 7, 0.27577 | 5, 0.21758 |
| Two passes on the spring | 11, 0.09714 | 9, 0.20084 | 8, 0.27579 | 5, 0.21758 |
| Eight mini-batches on the spring | 92, 0.09741 | 6, 0.20070 | 49, 0.27572 | 59, 0.21768 |
| **A second pass from the predicted center** | 9, 0.09737 | 8, 0.20103 | 5, 0.27576 | 6, 0.21768 |

The spring pulls a replica toward the block's own optimum, which is mostly noise. The prediction uses only how the block's counts have *changed* since its last exchange, so it vanishes at rest.
A block's own change counts in full. The others are taken to change alike by `n / (n + k)`, where it has `n` entries at the label.

The fit after 6 exchanges, with a prototype:

| | `wide-three` | `routes` | `skewed-three` |
|---|---|---|---|
| One pass; and the same after 8 | 0.09714; 0.09728 | 0.20081; 0.20096 | 0.27580; 0.27583 |
| Only its own change | 0.09717 | 0.20094 | 0.27584 |
| **k = 32** | 0.09727 | 0.20104 | 0.27583 |
| k = 4 | 0.09682 | 0.20107 | 0.27573 |
| k = 32, three passes | 0.09725 | 0.20108 | 0.27580 |
| k = 32, with half the momentum between the passes | 0.09669 | 0.20107 | 0.27567 |

So a second pass saves a quarter of the exchanges to a given fit, and 28 of 34 were left at convergence. A third adds nothing. The controller takes it once an exchange has been
measured at over 1.5 passes, which is from the third period on.

## On links of 1 Gbit/s

32 nodes on a quiet machine, at be64e790, three runs from one start each (`benchmarks/wide.py`).

| Tensor | Method | Exchanges | Training, s | Sent, GB | Fit |
|---|---|---|---|---|---|
| `wide_tensors`, 32 million rows | `elastic` | 5 | 2.6 to 3.1 | 4.5 to 4.7 | 0.2171 to 0.2173 |
| | `sync` | 5 | 2.7 to 2.8 | 4.5 | the same |
| | `average` | 9 | 6.5 to 6.7 | 9.0 | the same |
| `wide-three`, 12 million | `elastic`, six fits | 8 to 10 | 4.9 to 6.3 | 9.1 to 11.1 | 0.08247 to 0.08268 |
| | `sync` | 8 to 10 | 5.2 to 6.3 | 9.3 to 11.1 | 0.08247 to 0.08265 |
| | `average` | 16 to 17 | 13.2 to 14.0 | 19.0 to 20.2 | 0.08241 to 0.08254 |

**`elastic` is no quicker than `sync` here,** and twice as quick as `average`. On the second tensor it made 8.8 exchanges on average against 9.3, which three runs cannot tell from chance. They did not record which periods had a second pass.
After a search these fits need 5 to 10 exchanges. The first two measure the costs and the last is the refit, so few are left to save. My guess that dear exchanges would be where local steps win was wrong for such short fits.
