# Checking a fit as it runs

## The problem

At 94699a4e, fits with a station 8% or 31% off ended as results. Nothing compared the center with the tensor. A check must be always on, cost the refresh about 1% at most, and never fail a sound fit.

## The checks

They are in `model/checks.py`. A failure is an internal error. The next epoch then starts from the latest version and not from the workers' memory, which may be what is wrong. The third such error fails the job.

| Check | Where | Allowed | The worst clean fit |
|---|---|---|---|
| Each shared label has its observed total in the center | Each block, before its last refit | 0.1% of the label and float32's rounding, and 0.01% of all counts | 5e-5 of all counts; 1.6e-3 at rank 1 on 36 million nonzeros, where 1.6e-2 is allowed |
| The fitted total is the tensor's | The final version's norms | 0.1%, and downward 0.003% for each component | A fifth of what is allowed |
| Each shared mode's columns sum to 1, weighted by their counts | The same | 0.1% and float32's rounding | As for the labels |
| Every shard has exactly the pinned step's exchanges | Each owner, at every pin, under every loss | Nothing | |
| A component's count, or a lost block's, is not below zero | The controller, and the inheritance | 0.01% of all counts | 5e-9, of the first |

The clean fits were the model's tests, five fits of 36 to 40 million nonzeros, and about 1,600 random ones in one process. Those varied the method, grid, rank, period, batch, pull, ridge, shares, late blocks and the values' sizes, and were stopped after 0 to 40 steps. Fixed modes and unknown cells ran only in the existing tests. Nothing ran at 5 billion rows. The bound on rounding does not grow with the tensor, since the kernel limits the terms of a sum.

The labels' check took 0.08 ms for 3,000 rows at rank 32, and 36 ms for a million. The others use sums that exist anyway.

## Why it is the center's totals that are checked

The last refit moves counts between components, so the model's totals by label are off by as much as the fit is short of rest: 0.25% when converged, and anything under a time limit. The center's counts have no such error. So those are checked by label, and the model by its total and its columns.

A block's counts are exact only after whole passes, so [every fit closes on those](bugs/fits-ended-on-a-samples-counts.md). Two steps then rescale columns, which moves a few counts between labels: an estimated pass, and the hastening of dark rows under `--unknown`. A block counts what it has moved (`Report.unsure`), and the check allows that many.

## What the checks cannot see

- With `--unknown` the center holds imputed counts, and each mode imputes by itself: a clean fit's columns missed 1 by 0.3%. A label fails only if it has less than was observed of it, and the total likewise. With a ridge, the fitted total may be any amount too low.
- Beside a mode of a million rows, the bound on rounding is too wide to catch much.

## Wrong guesses

- **That rounding is 1e-7,** as in the first large fit. Nearly equal terms all round the same way, and at rank 1 they are equal. That also showed [a real error](bugs/a-small-mode-was-rounded-beside-a-large-one.md) of 2%.
- **That unsure counts have the block's total.** They may stem from a start of any scale: one stopped fit had 4.6 times the counts astray.
- **That it is then enough to look for missing counts.** With the fixes taken out, core-3 once ended with 3% of its counts misplaced. We blamed a loose bound, and had it counted. But the logged bounds were small. More likely the busy block had returned first, so that counts were only spare. Blocks now report their spare counts too, and both sides are checked.
- **That the simulator's counting model conserves counts too.** The inheritance's check failed a simulated fit under frequent kills. One survivor had not exchanged yet and so held no counts. An heir took over its column, which it then claimed as well. A real fit's first step waits for every block, so this cannot happen there. The check is now among the `Numerics`, and runs only with the real model.
- **That the private rows can weigh a column's error.** A dead component's column is near zero, and its private rows are vast.

## With the fixes taken out

A copy of the code kept the checks, but rescaled no untouched shard, let guesses stay, and had its closing step only report. On real processes:

| Case | The check found | The job |
|---|---|---|
| core-1 | 553 to 1,362 of 1.5 million counts astray | Failed, in two runs of two |
| core-k6 | 37,389 of 800,000 | Repeated the work, and ended 0.1% off |
| core-3 | 62,094 of 808,379 | Repeated the work, and ended with 0.05% misplaced |

On a busy machine core-3 seldom staged its guess, so the copy also held one of the two returning blocks back. The run of core-k6 was before the allowance for float32, which is under 2% of a label there.

`tests/simulation/test_fit_checks.py` breaks each check. The fault tests' planted relay that drops exchanges now fails its job.
