# Leaving a poor Gaussian optimum

[Overgrowing](every-loss.md#overgrowing-in-place-of-redrawing) has replaced this search. `experiments/gaussian_tangles.py` runs at commit 55dcf9d.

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
by activity. With the weakest alone redrawn, one of nine still did, for the reason below.

It costs about 25 exchanges, behind barriers.

## Tangled components

The ninth fit (`signed` of seed 0, job seed 3) left 117% to gain on a 512th of the slices, and 115% in the rerun examined here.
There were three suspects.

- **Rows not refitted:** no. Five more passes gained 46 of the 4.07 million explained.
- **A denominator near zero:** yes. The group's null loss was 250, the fit explained 0.19 of it, and one slice then gained 0.22.
- **A flat direction:** yes, and this was the product's fault. The gain was 53 after 50 passes, 4,877 after 100 and 9,128 after 200.

Two components had the same hours (cosine 0.99997) and shared one planted pattern. Such a pair can turn against each other at no
cost. Each had squares of 147,000, where the weakest had 36,000, so the search never redrew either. No stopping rule would wait
for a loss that gains 7 in 45 passes. The small denominator makes the audit a sensitive detector of this, so the audit was left as it is.

The first cure was to price each pair by the best single component that could replace it (`experiments/merging_pairs.patch`,
against `7d0ce1d`). We guessed that all tangles were pairs. Traces of those that it missed showed three components on two patterns,
where no pair can merge. The second cure prices nothing: after a trial that fails, redraw the component that the others
could best make up for. Two such trials may fail, and they don't count against the search's patience. At first only a refit of the
slices measured the overlap. That missed a pair which was alike in slices and hours and orthogonal in products, so now any mode may be refitted.

Fits in one process (`experiments/gaussian_tangles.py`). A fit is tangled if two whole components have a cosine over 0.05; clean
ones have about 0.002. Only tangled fits were audited, except in the last row, where all were.

| Tensor's seed | Search | Fits | Tangled | Over the limit | Mean fit | Mean exchanges |
|---|---|---|---|---|---|---|
| 0 | Weakest only | 96 | 7 | 4 | 0.7066 | 48.2 |
| | Pairs priced | 96 | 4 | 2 | 0.7068 | 47.9 |
| | Overlap by slices | 96 | 0 | 0 | 0.7071 | 48.6 |
| | Overlap by any mode | 96 | 0 | 0 | 0.7070 | 48.3 |
| 7 | Weakest only | 60 | 10 | 4 | 0.7223 | 46.7 |
| | Overlap by slices | 60 | 1 | 1 | 0.7233 | 47.3 |
| | Overlap by any mode | 60 | 0 | 0 | 0.7233 | 47.2 |
| 11, not tuned on | Weakest only | 60 | 8 | 5 | 0.7105 | 48.3 |
| | Overlap by any mode | 60 | 1 | 1 | 0.7114 | 50.2 |

The cost falls on data whose patterns do overlap. Fitting counts with `gaussian` (five seeds), the median exchanges rose from 81 to 94
on the stand-in and from 114 to 148 on commuters, where one seed took 290. The median fits rose by 0.0001.

Two things remained.

- The one failure on seed 11 is a tangle of three. Both of its trials were judged worse after two periods. Longer trials, or redrawing
  the whole tangle at once, were not tried.
- On the grid 64×8×1, two of three fits through the command break the limit (70% and 360%). The one examined ended with a tangled
  pair. Exploring there leaves many tangles, and a trial takes seven exchanges. We guessed that the time ran out before any was tried, and
  gave them every other trial in the search's second half. One seed's result did not change at all, and the other still left 66%,
  so that was dropped. In one process the same seed's search ran for over 130 exchanges and freed every tangle, where the command's whole
  fit took 93. So the patience of one trial, which applies after two seconds, was the next suspect.

## The clock must not end this search

That suspect was half right. Job seeds on the 64×8×1 grid, through the command:

| Search | Seeds | Over the limit | Exchanges |
|---|---|---|---|
| Ended by the clock, trials of 6 periods | 3 | 2 (70%, 360%) | 93 in the one examined |
| No limit but the user's, trials of 6 | 0 to 5 | 1 (seed 0: 66%) | 112 to 200 |
| No limit but the user's, trials of 12 | 0, 1, 2, 4, 6 | 0 (worst 5.0%) | 184 to 330 |

Where slices are replicated, their rows take one step an exchange, so we suppose that six periods did not let a fresh component win. Five seeds
are thin evidence for the last row, and seed 0 still ends 1.7% below the others. We took it all the same, at two to three times the exchanges on such
grids: a wrong "converged" is worse than a slow one. With private rows the trials are unchanged, but a large job's search now also
waits for four failures; what that costs at full size was not measured.

In the fit with 360%, all 20,000 slices had a null loss of 5,810,000, of which the fit explained 4,050,000 and 200 more passes 9,100. Its worst
512th had a null loss of 111, of which the fit explained 0.060, and one slice then gained 0.215.

## Handing a component's part over

The tangle of three on seed 11 survived because a component that is taken out leaves a gap. The gap is then the strongest pattern, and the fresh
component falls straight back. So the model less that component is first fitted to the model itself, which needs only Gram matrices. The same fit prices a spare
component at nearly nothing, so the trials by overlap went. Tensor of seed 11, job seeds 200 to 259:

| Search | Tangled | Over the limit | Mean fit | Mean exchanges |
|---|---|---|---|---|
| Overlap by any mode, no settling (above) | 1 | 1 | 0.7114 | 50.2 |
| Settling, with neither overlap nor handover (`--no-handover`) | 6 | 1 | 0.7096 | 87.0 |
| Settling and handover | 0 | 0 | 0.7115 | 54.0 |

On a tensor that has no such trouble (seed 21), 35 fits by the old search and 40 by the new were all right, with mean fits of 0.7218 and 0.7221.
[gaussian-settling.md](gaussian-settling.md) is about how these fits end.

## Huber

Without a search, two of three Huber fits on a `signed` tensor of a million nonzeros were wrong, with 408% and 48% to gain on a 512th. It now takes the Gaussian search as it is:
components are priced by their squares, and trials are judged by Huber's loss. With trials of 2 periods, one of two fits was still wrong (48%). With 4, none of 11 was.
On the tensor of seed 31, through the command:

| | Fits of three seeds | Worst 512th | Seconds |
|---|---|---|---|
| No search (`a9777e4`) | 0.568, 0.587, 0.594 | 58% | 5.1 to 10.1 |
| Search | 0.605, 0.608, 0.623 | 2.7% | 6.3 to 8.6 |

Starting Huber as Gaussian was not tried, since outliers would draw the components. Its sampled steps never come to rest, so it cannot settle, and its baselines can still stop tangled.
