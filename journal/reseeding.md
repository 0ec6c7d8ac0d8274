# Reseeding

Five `sync` seeds on the stand-in end between 0.3126 and 0.3282, so a fit within 1% of their median cannot be
left to luck.

A trial merges two components, splits a third into the freed place, and trains for two passes. The options were
compared in a one-block prototype on the three tensors of [drift.md](drift.md): fits times 10,000, means of 4
seeds, after 16 and 52 passes.

| How splits are chosen | At once | Undo | planted | commuters | stand-in |
|---|---|---|---|---|---|
| No reseeding | | | 3176, 3176 | 3350, 3352 | 3236, 3236 |
| Mass × entropy | 1 | yes | 3259, 3259 | 3361, 3368 | 3284, 3292 |
| Mass × exp(entropy / 2) | 1 | yes | 3262, 3265 | 3360, 3370 | 3284, 3297 |
| Train all splits at twice the rank first | 1 | yes | 3265, 3266 | 3373, 3374 | 3293, 3295 |
| Mass × entropy | 2 | yes | 3253, 3255 | 3356, 3361 | 3281, 3284 |
| Mass × entropy | 3 | no | 3256, 3257 | 3350, 3362 | 3267, 3288 |

The guess was that measuring every split, at twice the rank, would be needed. It is ahead by 0.4% at most,
early on, and needs one block large enough to judge from. The entropy rule needs only the shared rows, so it was
kept. The other is in `experiments/twin_splits.py`. Several moves at once, with or without an undo, were no better at
rank 32. Parallel starts were not built: one start with reseeding already passes the best of five.

Whole fits of `elastic`, 6 blocks, 5 seeds:

| Tensor | Worst | Median | Best of 5 `sync` seeds |
|---|---|---|---|
| stand-in | 3286 | 3296 | 3282 |
| planted | 3234 | 3252 | 3217 |
| commuters | 3373 | 3389 | 3384 |
| three large modes | 1721 | 1723 | 1717 |
| one heavy label | 3138 | 3145 | 3139 |

What it costs: a trial is three exchanges behind barriers, so a whole `elastic` fit takes more exchanges than a
whole `sync` fit. With slow links or slow workers it also took longer. So after 2 s the first trial that fails
ends the search.

An undo does not raise the epoch. Each worker keeps a reference to the center that the trial started from, and a
step that names every block replaces the whole center. Trials are never saved, so a recovery cannot land in one.
