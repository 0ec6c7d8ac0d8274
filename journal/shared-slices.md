# The other losses where blocks share slices

On a 64x8 grid with 30 million nonzeros, Gaussian and Bernoulli-odds fits had not converged after a minute. The guess was
one slow step. There were five faults, and two of them gave a wrong answer and not a late one. Figures are single runs on 6
cores.

| Fault | How it showed | Fix |
|---|---|---|
| A period grew to 4 passes, since exchanges were slow. A replicated row takes one step however long the period is. | 5.5 s a Gaussian exchange | One pass: 1.7 s |
| Multiplicative steps were averaged with a weight for each component. The mean of the blocks' ratios is not the ratio of their sums. | Converged at 0.307 on a 2x8 grid, and at 0.317 unsplit (3 million nonzeros) | Each entry carries its weight: 0.314 |
| A step without some blocks moved each slice toward the other blocks' part of it. | With random delays, converged at 0.3045. The 64x8 run diverged once, probably for this reason. | Steps wait for every block: 0.3078 and rising |
| 64 replicas ran at once in a node, all taking the interpreter lock. | 4.3 s a Bernoulli exchange, and a node reported as not answering | Two at a time, with the barrier: 2.4 s |
| After a failed last trial, the change from Poisson refitted only the slices, so the trial's shared rows stayed. | A dip of 0.02 at the change, on any grid | One training period takes the trial back first |

For the second, more draws (four times) and a weaker prior on the sampled discount gave nothing more, and shorter steps for
the slices only slowed the fit. Weights double what a block sends. A weight for each row would be smaller, but the discount
varies most between the components of one row; it was not built.

For the third, capping a partial step at twice the center kept the barrier away, and reached 0.3064 where the barrier had 0.3078.
The barrier's price is that a slow worker holds up these losses on such grids.

Each block halved its momentum whenever its own probe rose, which with sampled zeros is often chance. Dropping it only at a
marked rise took the fit after 70 exchanges from about 0.310 to 0.3117.

What remains is the grid's own cost: 512 blocks each read and send 9,000 rows at every exchange.
