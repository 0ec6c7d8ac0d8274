# Searching short slices at a low rank

## The problem

Most of the [fifty analysts'](fair-shares.md#fifty-analysts) questions are of one day, at rank 4 or 8. On three local nodes, such a job with 5 million nonzeros took 5.9 to 6.8 s, of which the search took 4.3 to 5.0 and training 0.8.
A trial's least samples and memory were set at rank 32, with 75 nonzeros a slice. A day's slices have three, so a trial fitted 25 times as many slices, for a quarter of the components.
A profile also put 13% of a node's time in cutting the samples, which sorts every slice of a block by weight.

## What was tried

In one process with six searchers, on a busy machine. Fits are of the whole tensor after training, as means of three seeds. Seconds are the search's processor time. The tensor is a day of 800,000 cards.

| Memory, samples, trials | Rank 4 | Seconds | Rank 8 | Seconds |
|---|---|---|---|---|
| As they were | 0.14700 | 13.4 | 0.23417 | 15.1 |
| A quarter of the samples | 0.14710 | 6.9 | 0.23411 | 7.4 |
| **And of the memory** | 0.14709 | 3.8 | 0.23415 | 3.8 |
| An eighth of both | 0.14707 | 2.8 | 0.23402 | 2.7 |
| A quarter of the samples, half the memory, and 18 trials in place of 42 | 0.14650 | 2.6 | 0.23381 | 2.9 |

Many cheap trials beat a few dear ones: with 18, one seed ended 1.2% short.

Our first rule called a slice short below 32 nonzeros. That went too far. On `neighbourhoods` thinned to 11 a slice, rank 8 lost 0.37% in the mean and 0.9% in one seed of three.
So the budgets shrink only below 12 nonzeros a slice, and with the rank, to a quarter at least (`samples.scale_of_trials`). Warm starts, other losses and tensors of up to 400,000 nonzeros are as they were.

Such a search also takes a block's leading slices, which are in the order of their hashes, and draws only the heavy ones by weight. At first it did so only in blocks without a heavy slice, and that gained nothing: the blocks that we profiled had one.

## On other tensors

Both are thinned to a million nonzeros, with four or five a slice. The seconds include the cheaper cutting.

| Tensor, rank, seeds | Fit before | After | Seconds |
|---|---|---|---|
| `neighbourhoods`, 4, 12 | 0.13444 (0.13359 to 0.13523) | **0.13417** (the same range) | 6.0 → 3.0 |
| `neighbourhoods`, 8, 6 | 0.19639 | 0.19642 | 7.4 → 3.0 |
| `lines`, 4, 6 | 0.14486 | 0.14510 | 6.9 → 4.5 |
| `lines`, 8, 6 | 0.23163 | 0.23142 | 7.0 → 3.8 |

The first row loses 0.2%, where seeds differ by 1.2%. We guessed that the smaller common sample picks the wrong winner, but twice as large a one gave 0.13419. A memory that grows with the generations gave 0.13421.
Half as much memory again gave 0.13359, even with nearly the whole common sample, so a quarter is the limit.

## Not tried

The kernel fits one slice at a time, and a slice of three nonzeros leaves most lanes of a vector empty. Fitting several slices side by side would speed up training too.
