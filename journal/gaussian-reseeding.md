# Leaving a poor Gaussian optimum

On the `signed` tensor, five `sync` seeds ended between 0.639 and 0.678, and `elastic`'s worst was 1.8% below their
median. The tensor has 48 planted components, so a fit of rank 32 keeps whichever its start meets, weak ones among them.

Poisson's merge and split work on counts. Signed components have no counts, and two alike ones may cancel. Four other ways
were tried in plain alternating least squares, on a third of the slices, from the same 10 sweeps and with about 32 more
(`experiments/gaussian_reseeding.py`). Means of 3 seeds:

| Way | `signed` | Stand-in | Commuters |
|---|---|---|---|
| More sweeps | 0.655 | 0.0546 | 0.0757 |
| Draw the weakest component afresh, and keep it if better | 0.689 | 0.0556 | 0.0753 |
| The same with the weakest four | 0.690 | 0.0565 | 0.0735 |
| Fit 32 more to the residual, and prune to the best 32 | 0.690 | 0.0574 | 0.0750 |
| A second start, and prune both to the best 32 | 0.677 | 0.0565 | 0.0750 |

The guess was that a random component would fall back into the weak pattern that it replaced. It seldom does: least
squares is a power iteration on the residual, which favours strong patterns. Fitting the residual is 1.6% better on the
stand-in, but every worker must hold two models and the controller a matrix of twice the rank. Drawing afresh fits the
existing search (mark, move, assess, undo), so it was built: an eighth of the rank at once, halved at each failure. On
commuters, which is far from low rank, nothing beat more sweeps.

"Weakest" is what the loss would rise by once the slices were refitted, added over the blocks. One surveyor cannot judge it
where a grid splits the other modes, since a component may lie wholly outside its block.

Trials of 2, 3 and 4 periods all ended at 0.706 to 0.707, with five seeds each, so Poisson's 2 was kept. On a tensor that was not
used for any of this (seed 7), through the command:

| Method | Fits of five seeds | Median seconds |
|---|---|---|
| `sync` | 0.649, 0.668, 0.675, 0.683, 0.693 | 2.2 |
| `elastic` | 0.719, 0.721, 0.722, 0.724, 0.724 | 2.6 |

The search is also what made "converged" right. Before it, two of four fits left over 25% to gain on some 512th of the slices, taken
by activity. Now one of nine does: its search ended at a fit 0.8% below the others'.

It costs about 25 exchanges, behind barriers. Huber has no search, and its seeds differ by 1% or more.
