# Samples that miss nobody who matters

At 56597c8 a sample was the last run of each block's slices, and only the losses for counts cut up a heavy slice. Three inputs came out wrong:

| Input | At 56597c8 | Now, in one process with 8 searchers |
|---|---|---|
| Three riders with 30% of the squares, `gaussian` | 0.002 in 5 of 5 seeds: their labels decided whether the sample had them | 0.2973 in 3 of 3 |
| One rider with 70% of the counts | 0.477 to 0.480: that rider took five of nine components | 0.5885 in 3 of 3, as EM from the planted model |
| A weak pattern on 0.46% of the riders | Missed in 3 of 5 | Found in 20 of 20 |

## One rule

A slice comes at a rate in proportion to its weight, with one visit for each two mean slices, and never less often than the sample's part. Its values are scaled by the reciprocal, or by
its root under least squares. The log links cannot scale values, so all their slices have one rate. The visits are drawn at even gaps in the order of weight, so every sample has much the same total.
Only the margins enter, so the blocks of one layer choose the same slices.

Under the losses for counts, a slice of over 16 times the mean comes up to 64 times, in pieces. The test of this has Pareto weights with a tail of 0.8, and asks that each of 200 samples has the right total to within 20%.

| A piece was | Worst error of a total |
|---|---|
| Every so many entries, with a stride for each block | 25%, and a mean that was 4% off where a slice spans blocks |
| The same with one stride for the slice, and whole rounds | 22 to 78%: probably because a stride misses a very large value, or multiplies it |
| Events at even gaps along the slice's summed values, 16 mean slices to a piece | 23 to 26%: a piece is a large lump |
| **The same, with two mean slices to a piece** | Under 20% |

## The small group was no fault of the sample

No split of a large component leads to a small, separate one. So each trial starts one component from the 0.5% of slices that fit worst. On a tensor with another seed, the group is found
in 20 of 20 seeds with that, and in 6 of 20 without. It takes about a tenth of a trial's time. We suspected it of costing fit on `neighbourhoods`, but 0.3113 with it and 0.3118 with a single slice is within the noise of three seeds.

With eight distinct patterns, all are found in 20 of 20 seeds under `poisson`, `gaussian`, `huber`, `bernoulli-odds`, `negative-binomial:2` and `beta:0.5`. The log links, `gamma` and `rayleigh` were not run.

## When a block is a fair sample

A searcher keeps to its own block if no block has 1.25 times the mean's entries, weight or squares. At first the squares counted under every loss. On `lines`, a few busy riders make them uneven, so every
searcher gathered from every block: 5.5 s and 16 GB on 32 cores, where `neighbourhoods` took 2.4 s and 6 GB. They now count only where the search goes by them.
A sample that all searchers share is cut once by each node, and not once for each who asks.
