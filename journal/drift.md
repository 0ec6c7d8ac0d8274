# Drift lives in the private rows

Mostly superseded by [the search](search.md) and [training](training.md).

Fits below are shares of deviance explained, times 10,000. Unless a row says otherwise they are means of 4
seeds from the in-process driver, at rank 32, on three tensors of 3 million nonzeros (40,000 × 1,200 × 168 × 9):
*planted* (near low rank), *commuters* (far from it) and the *stand-in*. Six blocks give a block as many
nonzeros for each shared row as a real one has; 52 blocks give the proportions of 512 workers on 30 million.

## The reference

`sync` after 200 passes, 5 seeds. It was recorded after the inner steps were tuned, since `sync` gains from
them too, and so after some tuning of `elastic`.

| Tensor | Worst | Median | Best |
|---|---|---|---|
| stand-in, 3 million | 3126 | 3207 | 3282 |
| stand-in, 30 million | 3156 | 3217 | 3247 |
| planted | 3140 | 3195 | 3217 |
| commuters | 3319 | 3341 | 3384 |
| three large modes | 1685 | 1710 | 1717 |
| one heavy label | 3063 | 3089 | 3139 |

## The wrong guess

The first version kept each rider's row from one visit to the next, and fought drift with the spring alone. On
the cluster it declared convergence at 2940 on the stand-in, on a plateau. The expectation was that a stronger
pull would cure that. It barely mattered, and two other results made no sense at first: a *shorter* period was
better for each exchange, and three inner steps were far worse than eight.

| After 8 exchanges, 6 blocks | planted | commuters | stand-in |
|---|---|---|---|
| Base: 2 passes, up to 8 inner steps, entries raised to 0.3 of the row's mean | 3199 | 3316 | 3265 |
| Pull 0.1 | 3213 | 3324 | 3243 |
| Pull 0.3 | 3182 | 3319 | 3215 |
| 1 pass | 3207 | 3332 | 3250 |
| 4 passes | 3169 | 3274 | 3266 |
| 2 inner steps | 3032 | 3174 | 3090 |
| Entries raised to 0.03 of the mean | 3093 | 3184 | 3056 |

An exchange resets the shared rows, but not the private ones. They hold the block's own solution, and pull the
replica back to it within a tenth of a pass. So the cure is to forget them: start each rider's row flat at
every visit.

| 52 blocks, `--period 1000 --batch 256`, 8 exchanges | planted | commuters | stand-in |
|---|---|---|---|
| `tied` | 2367 | 2291 | 2361 |
| `average`, rows kept, 3 inner steps | 2743 | 2662 | 2680 |
| `average`, rows forgotten | 3207 | 3192 | 3256 |
| `elastic`, no anchor | 3217 | 3271 | 3267 |
| `elastic`, anchor 5 | 3237 | 3334 | 3270 |

Forgetting costs inner steps, up to 8 a visit where a kept row needs fewer. It also fits a slightly smoothed model, so
the last stage keeps the rows again, under a pull. In return, exploring needs no private state: a sample, a
reseeding and its undo touch only the shared rows. All four methods forget, so the baselines gain as much.

## Smaller choices

- **Two averages.** A replica moves fastest with a memory of 0.1 pass, but a proposal made from that memory rests
  on a fifth of the data. Averaging the proposal over 0.5 pass instead took the base row from 3159 / 3207 / 3220
  to 3199 / 3316 / 3265. The gain that undoes the spring then disappears: the proposal is just the mean of the
  counts, and is never negative.
- **The anchor** pulls each entry by how rarely the block sees it, so hours and fares move freely while quiet
  stations stay near the center. It gains 2% on commuters with small blocks. At 20 it slows the start
  (2483 against 2710 with none, after one exchange on planted). It is set to 3.
- **First rows** are the margins times exponential noise. After 40 passes of `sync` that gave 3182 / 3302 / 3223,
  against 3143 / 3314 / 3187 for uniform noise. Four seeds make this weak evidence.
- **`sync`'s batch** is a whole pass. After 12 exchanges on the stand-in: 3195 for a pass, 3184 for half, 3174
  for a quarter. Where exchanges are nearly free, a smaller batch is quicker at the start.
- **`average`** wants a memory of 0.25 pass, not 0.1: 3309 against 3218 on commuters after 5 exchanges.

## The failure on a cluster

On 512 nodes, averaging with rows kept was expected to stall 10% short, and ended only 4.6% short after 20 exchanges
(3.7% to 8.7%). The controller had halved its step at each stall, which is itself half a cure. With a fixed step it is 11%
short, and the paper's rule 20%.
