# One replica for every loss but Poisson

Figures are at rank 32 on 3 million nonzeros, in one process, unless they say otherwise. The machine was heavily loaded, so
exchanges and fits are reliable and times are not. Most are single runs. `experiments/general_losses.py` turns off some of the
choices; the other losers were edits made on the way, and were not kept.

## Loops that know no loss

A fused kernel would need each derivative in C as well as in NumPy. Instead there are three loops (predict, sum into the
slices, sum into the other modes), and NumPy turns predictions into weights between them. They cost 4.1, 3.6 and 8.1 ns a
cell on the stand-in's shape. A whole Gaussian pass costs about 57 ns a nonzero, and a Bernoulli-odds pass with large odds 170
to 200, against about 42 for the Poisson kernel under the same load. That is the price of defining each loss once. A fused
version was not built.

Fetching rows 12 cells ahead first looked like a gain of 40% on three large modes. The small control had gained as much, so it
was the machine. Interleaved, it gave 0 to 14% on large modes and lost 20% on small ones, and was dropped.

## Momentum across exchanges

Gaussian fits crept: `sync` had not settled after 150 exchanges, and `elastic` took 60 to 75. Each worker now starts a period
ahead of the center, by a part of the center's last move, which needs no state on the owners.

| Gaussian, 3 or 4 seeds | No momentum | 0.6 | 0.85 |
|---|---|---|---|
| stand-in, `elastic`: exchanges | 60–75 | 24–30 | 30–33 |
| stand-in, `sync`: exchanges | over 150 | 27–33 | 26–29 |
| commuters, `elastic`: fit | 0.0557–0.0565 | 0.0573–0.0592 | 0.0587–0.0601 |

It is 0.8, for the baselines too. It made the sampled log link diverge at 0.5, so that and sparse Huber have none. The pooled steps
have [their own](log-links.md#momentum-for-the-slices), and so has [Gaussian settling](gaussian-settling.md).

## Bernoulli-odds

The binary tensor has odds above 1 in many cells, so the zeros matter.

1. *Closed form less a sampled remainder* diverged within one pass (fit −8.5). The sampled objective is unbounded below: a
   row can gain by growing at a cell whose weight overstates it. The closed form *times* a sampled mean slope cannot do that.
2. That ratio was noisy, since draws in proportion to the model mostly hit nonzeros with huge odds. Dropping drawn nonzeros,
   and moving their rise over to their fall, took the fit after 20 exchanges from 0.286 to 0.302.
3. Wrong guesses: a flatter guide (power 0.5) gave 0.292, and a prior worth one draw gave nothing over a fixed one. A strong
   prior looked best early (0.306 at 20 exchanges) and was worst late (0.306 against 0.310 at 80), because it is a bias.
4. It still crept: on 30 million nonzeros, 0.305 and not converged after 100 s. Exploring and reseeding with the Poisson kernel
   first gave 0.313, converged, in 14 s.

| Variant | Fit | Exchanges |
|---|---|---|
| default | 0.3167 | 69 |
| nonzeros-in-sample | 0.3161 | 67 |
| no-poisson-start | 0.3105 | stopped at 102 |

So after a Poisson start, step 2 is worth little. It is kept for warm starts and ridges, which have no Poisson start.

One refit of a slice at each visit reached as good an optimum as two (0.2866 and 0.2845, against 0.2869 and 0.2825), for less.

## Exploring other losses as Poisson

On `visits`, the Poisson start took `negative-binomial` from 0.439 to 0.452 and `beta` from 0.493 to 0.515, in fewer exchanges. For
`gamma` and `rayleigh` it gave no better fit (0.556 and 0.649, against 0.557 and 0.647 to 0.650), so they do without. It was first
skipped for values beyond 1e20, and a test caught that the data's unit then changed the fit by 3%. The Poisson stage now runs in the
data's unit.

## Log links

These steps now serve only where blocks share slices; [log-links.md](log-links.md) has the rest.

With zeros drawn by the margins, every setting of step and damping blew up, to losses of 1e13 times the null and beyond. I took
the cause to be rare cells that the sample never met. Summing 300 slices in full showed the opposite: the hot cells were at the
busiest stations, where one component had grown by 19 *after* the slice was refitted. So a shared row's step is now bounded by its
effect on its most extreme cell, for a pass as a whole. That gave a fit of 0.11 on a tensor of 0.6 million nonzeros at rank 16, and
drawing 30% of the cells at the components' extremes gave 0.17 to 0.19, where Poisson has 0.19.

A run over 160 random tiny tensors with signed factors found a second cause. A block whose slices hardly use a component may
move it far, and the other blocks' slices then meet it. A row may now change by at most half of its columns' size in a step. Above
rank 1, five of the 160 still end worse than the null model, all with under a dozen entries, and are reported as not converged.

## Huber on sparse data

The same unbounded remainder as in 1. Giving each slice only the part of the closed form that matched its sample made things worse
(−0.37), since the difference then has heavy tails at small cells. Scaling each slice's weights so that its sampled squares
equal the exact ones, with a pace of 0.3 and no momentum, is stable at δ = 0.2 and 1.

## Merging blocks

Owners weigh proposals by each block's curvature: a number a component for non-negative factors, and a matrix otherwise. On a grid
that splits stations, a component can be all but absent from a block, and equal shares would let that block's noise move it.
The matrix must hold the damping that the step was computed with, or the merge amplifies what the damping had shortened.

## Scoring the zeros

A sample that follows the model would be far more precise, but the export rounds and reorders the components, and `verify` must
find the same cells. So the score's sample follows the margins. The closed form is subtracted only while the components are
typically small, which exact sums decide: a sample cannot tell, since it misses the few huge cells that make the closed form wrong.

The null loss leaves out the `1e-10`. It then splits by mode, so workers need no pass over the entries for it, and `verify` needs
no second one. The difference is about 1e-10 times the number of cells: by that estimate, about 3e-7 of the stand-in's null loss.

## Fits that rest short, and say so

Audits found `huber` wrongly converged in 3 of 3 runs of `sync` (up to 4.0% to gain) and 1 of 3 of `average` (69% on a 512th), and `bernoulli-logit` on a replicating grid in its one run (5.7%).
The cures would be a search for the baselines and long steps for replicated rows, and neither is built. The check of `tied` already tests the definition itself, so these fits now take it too, and end as `stopped`
where it fails. That corrects the verdict and not the fit, and a fit that passes pays 200 more exchanges. Of four Huber runs audited since, the two that passed were right and the two that failed had 1.2% and 6.7% left.
The check sees only the whole loss, and runs at the last training step, so a gain confined to a few slices can still pass.
