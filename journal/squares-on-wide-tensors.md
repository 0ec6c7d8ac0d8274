# Squares on wide tensors, and threads for the other losses

Figures are at rank 16 on four cores of a very busy machine, so seconds vary by twice. "Before" is db07b823.

## A Gaussian fit with almost nothing to explain did not end

On `three-large` the best components are a few busy users, items and tags. A trace at 10 million nonzeros showed the progress estimate *losing* for 30 passes.
It covered 42% of the slices, and components were moving to slices outside it. Each loss dropped the momentum. The estimate put the fit at 0.000434 where it was 0.000378.

Exact steps tell every slice's loss in passing. So the estimate now has at least 160 slices for each row of the longest shared mode, the bound that a cold fit's first share already had.

| One seed, in one process | Exchanges |
|---|---|
| The sample | Over 100 |
| **Every slice** | 73 |
| And groups held against a tenth of the mean gain, as in the audit | 57 |

At 30 million, the command then converged in 125 exchanges and 54 s. Before, it was stopped after 334 and 150 s, at a fit 5% lower. With that floor it took 177, from another start, so the stopping rule was left alone. It is still a long fit: the whole is flat
after 70 passes, while single groups go on moving. Under `huber`, watching every slice took 161 exchanges against 153, and would keep a drawn cell for every entry. So it still watches a sample.

## A wrong "converged"

Such fits [now audit themselves](auditing-a-rest.md).

On `three-large` at 6 million, one of three seeds said "converged", and the audit then gained 36% on a 512th, where 25% is allowed. It does the same with the sample, so we took it for a saddle. More seeds, at 459a542b:

| | Fits | Wrong | Their gain on a 512th; overall | The most of the others |
|---|---|---|---|---|
| In one process, on four blocks, seeds 1 to 24 | 24 | Seed 2 | 36%; 0.13% | 8.5% |
| The command, on six cores, seeds 1 to 6 | 6 | None | | 2.8% |
| The command of fe49e0b7 | 6 | Seed 3 | 53%; 0.11% | 5.1% |

So the fault is old. These are too few fits to say which version has it more often.

### The cause is a swamp

The model is degenerate: components grow and cancel each other. Seven of seed 2's sixteen lie on one item, with cosines over 0.99 in that mode. The components' squares add up to 78 times the model's.
That ratio is 3.6 when training starts, and it goes on growing in the audit. All 36 fits end so, with ratios from 14 to 413, so the ratio does not tell the wrong ones from the right.

In a swamp the steps creep, and then a component finds a way out. Here is the worst 512th's gain, as the audit goes on:

| Passes | 20 | 60 | 100 | 140 | 160 | 200 | 200 without the audit's momentum of 0.9 |
|---|---|---|---|---|---|---|---|
| Seed 2 | 0.5% | 1.8% | 4.0% | 14% | 34% | 36% | 1.0% |
| fe49e0b7's seed 3 | 2.9% | 27% | 40% | 46% | 48% | 53% | 9.5% |

For seed 2, the stopping rule read the pace rightly. It had fallen for 60 exchanges, and the audit's first 60 passes foretell 6% at most. Nothing that the rule sees announces the turn, 140 passes later.
The gain is then mostly one user's: 32, where the mean 512th has gained 13 on the null model and the whole tensor 6,784. In fe49e0b7's fit, a component moves to another user, who gains 69.

### What we tried

| Change | Seed 2 | Why it was not taken |
|---|---|---|
| Damping of 10⁻⁶ in place of 10⁻⁴ | Still 37% | We had blamed it, but the normalised Gram matrices' least eigenvalue is 0.0015. |
| One block in place of four | Still 37% | Merging is not the cause. |
| Replace the seven components by an SVD on their item | The ratio falls to 2, and the fit by 4% | The ratio is 220 after 20 passes. Cancelling is what the loss wants, and no accident of the start. |
| `GROUP_GAIN` of 0.06 in place of 0.12 | Leaves the swamp; 1.2% after 389 exchanges, in place of 93 | Seeds 1 to 12 take 54% more exchanges. It only waits longer, and a longer swamp would outlast it. |
| A ridge of 0.001, in the audit too | 0.9%, with a ratio of 3.4 | It minimises something else: seeds 1 to 6 fit 0.2% to 0.4% lower. All passed, but one left 8.7%. |
| A ridge of 0.0001 | 1.0%, with a ratio of 10 | The same, at about 0.1%. The six left 4.3% at most. |

The last three rows start from the same searches as the fits without them. Six right fits prove little against a fault of one in 24.

A sound fix would bound the components, which changes what `gaussian` minimises. Or it would run the audit before it says "converged", which adds 200 passes to a fit of about 80. Neither is small, and neither was built.

### Swamps also make a fit's length uneven

Those six commands took 77 to 557 exchanges, and fe49e0b7's took 46 to 101. Their fits were 1,133 to 1,139 millionths, against 1,136 to 1,141. We did not find out why they differ; in one process, 24 seeds took 37 to 153.
Run again in turns at 6a862987, seeds 2, 4 and 6 took 10, 15 and 48 s, against 15, 21 and 20 s. Seed 6 again took 557 exchanges.

**It was the seeds, and no regression.** Six were too few for so long a tail. These are seeds 1 to 12 on four cores, in turns, and all converged:

| | Exchanges | Their median | Seconds | Their median | Fit, in millionths |
|---|---|---|---|---|---|
| fe49e0b7 | 34 to 269 | 99 | 14 to 33 | 20.5 | 1,133 to 1,141 |
| 94699a4e | 34 to 173 | 93 | 9 to 18 | 13 | 1,132 to 1,140 |

A fit of near noise still takes up to eight times as many exchanges from one start as from another.

## It also ended lower

The first trials' scores differ by a tenth there, and a wide tensor had only one generation. Fits are in millionths, after 12 exchanges, for two seeds.

| Search | Fit | Processor seconds |
|---|---|---|
| One generation | 376, 414 | 4 |
| On all rows | 382, 399 | 15 |
| On the whole tensor | 413, 397 | 8 |
| **Three generations** | 417, 419 | 6 |

We had blamed the rows that a searcher drops. Where trials agree, as on `skewed-three`, the search still ends after one or two generations.

## A block's threads under the other losses

Wall and processor nanoseconds a nonzero for the sums into the shared rows. One thread takes 11 to 12.

| | Two threads | Four |
|---|---|---|
| Each thread picks the cells of its own rows, one mode at a time | 17, 27 | 17, 37 |
| The same in runs of 8,192 cells (`experiments/threads_that_own_rows.patch`) | 11, 21 | 7, 26 |
| **Each has its own sums**, and at most four do | 6.5, 12 | 4.8, 16 |

Only the native loops use threads. That is enough, since every replica used to repeat the work on all shared rows. One run each on `wide-three`, with four blocks and then one:

| Loss | Seconds an exchange | GB | Shares by default |
|---|---|---|---|
| `gaussian` | 0.16 → 0.13 | 1.11 → 0.69 | Yes |
| `huber` | 0.20 → 0.22 | 1.28 → 0.75 | Yes |
| `negative-binomial` | 0.48 → 0.58 | 1.62 → 0.86 | Yes |
| `poisson-log` | 3.1 → 4.8 | 1.86 → 0.83 | No |

A lone searcher took 10 s for twelve trials where four took 4 s, so one with threads makes six. Its search is still twice as long as before.

## The memory of `skewed-three` was the search's

Its blocks have enough entries that five nodes do not share one, under any loss. Training took 2.0 GB, and the five searchers 3.1. Each kept its samples' indices twice,
and sorted with temporary arrays of 16 bytes an entry. Cells now use 32-bit indices in place, and a native counting sort has replaced NumPy's.

## Whole commands

Under `gaussian`, in turns, with seeds 1 to 3. The second tensor is `wide_tensors.py --shape 400000 200000 150000 --rows 8000000 --power 1.2`.

| | Seconds | GB | Fit |
|---|---|---|---|
| `skewed-three`, 30 million, five nodes | 15, 11, 18 → 14, 12, 16 | 3.12–3.16 → 2.39–2.48 | 0.7795–0.7796 → 0.7796 |
| 400,000 × 200,000 × 150,000 | 28, 11, 73 → 15, 15, 35 | 2.0–2.1 → 1.0–1.1 | 0.0248–0.0251 → 0.0250–0.0252 |
| `three-large`, 10 million | 27, 28, 28 → 31, 24, 32 | 1.0–1.1 → 1.0 | 402, 421, 422 → 420, 422, 422 millionths |

On 16 nodes the second took 1.7 GB in place of 6.6, in one run.

## Weak patterns that "ended as stopped"

We looked for a fault in the stopping rule. But it was the tests that stopped those fits, after 400 exchanges, where a job allows 3,000 passes. Left alone, all 177 fits of the four cases converged and passed the audit,
131 of them from the shorter search. The longest took 626 exchanges. They creep past saddles: without the closer look at small groups, one ended after 184 exchanges in place of 580, and 1.5% lower.
The tests now run to the job's limit, and bound the median.

## Who still holds all rows of a shared mode

This is from reading the code. In a `poisson` fit with default settings, no node does for the search, a warm start, the score or the export, unless its block touches over three quarters of them.

| Who | When |
|---|---|
| Every block | Under the other losses, `--unknown`, `tied` and `assign`. Squares move the rows that a block does not touch, so owners would have to make that move. Not built. |
| The owners, at the start | With `--fix`, or where a warm start's labels are respelled |
| The client | To number a warm start's components |
| Loading nodes and searchers | They hold all labels and margins, but not the rows. |
