# The baselines' periods and batches

`sync` took a whole pass for a mini-batch, which is near its best for exchanges, and was twice as slow as
`--batch 120000` on fast links. The default should be its best in seconds.

Median seconds to a fixed fit, from the in-process driver with 16 blocks and 8 seeds. Batches are in passes over the
sample, and double at each stall.

| Nonzeros | An exchange takes | 1 pass | 1/4 | 1/10 | 1/20 | From measured times |
|---|---|---|---|---|---|---|
| 3 million | 3 ms | 0.065 | 0.065 | 0.073 | 0.094 | 0.043 |
| 3 million | 35 ms | 0.33 | 0.51 | 0.68 | 0.90 | 0.34 |
| 30 million | 35 ms | 0.44 | 0.47 | 0.64 | 0.73 | 0.36 |
| 30 million, to a higher fit | 5 ms | half of the seeds never; the rest 0.20 | | | | 0.10 |

The rule takes the steps needed to be in proportion to 1 + 0.1 / batch, so the quickest batch is the square root of 0.1
times the passes that an exchange takes.

That alone weakened `sync` on commuters, from a final 0.3328 to 0.3294: noise looked like a stall, and exploring ended
early. A floor of 30 nonzeros for each entry of the shared rows gave 0.3321, and five stalls in place of three gave 0.3306.
The default has that floor, and four stalls. Seeds move these figures by nearly as much as the settings do.

The same search showed that two passes were too long a period where exchanges are cheap. On 30 million nonzeros, with
exchanges of 5 ms:

| Method | Two passes | One pass |
|---|---|---|
| `average` | 0.075 s | 0.046 s, with a step of 0.6 in place of 0.4 |
| `elastic` | 0.062 s | 0.040 s |

On five seeds of the cluster, `average` then ended 0.8% lower than before, which looked like a weakened baseline. Over
24 seeds the medians were level (0.3233 and 0.3232), and a step of 1 was better than both (0.3242) in the same time. That
is its default. On commuters it ends 0.2% lower than with two passes.

## `elastic` against `average`

Single runs with 64 and 512 workers had shown `elastic` taking up to 1.5 times as long as `average`. Both cross the line
within a few exchanges, close to where they first level off, so one seed's optimum or one exchange decides such a ratio:
with 512 workers, `average` took from 2.3 s to never. [Matching](matching.md) raises the level at which `elastic` arrives.

## The first step of `average`, after the rebuild

`average` may stop only once it is precise, which with a period of one pass means a step of 1/16. It began at 1, and waited for four plateaus.
Exchanges to its own stop, from the same searched start (8 nodes, 20,000 riders, tensor seed 5, two seeds each):

| First step | Stand-in | Hard | Fits on the hard tensor |
|---|---|---|---|
| 1 | 17, 17 | 72, 84 | 0.44757, 0.44703 |
| 1/4 | 13, 13 | 61, 61 | 0.44756, 0.44706 |
| 1/16 | 12, 9 | 48, 56 | 0.44758, 0.44707 |

So it begins at 1/16 for the Poisson loss. With a given `--period` it still begins at 1, since a short period is precise already.
`sync` and `tied` were not tuned again.

With today's stopping rule that no longer held. On three transit tensors in one process, first steps of 1, 1/2, 1/4 and 1/8 took 120, 113, 72 and 81 exchanges in all. On two of them 1/16 took 64, against 26 for 1/4, which is now the default.
Periods of 4 and 64 mini-batches, and `sync` with half or a sixteenth of a block, took 130 exchanges or were cut off after 60 and 300.
