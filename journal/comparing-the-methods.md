# Comparing the methods, after the rebuild

The figures are in [convergence](../docs/convergence.md). This entry says how they were got, and what they showed that we had not expected.

## How to measure

**The audit shares no code with the fit.** The former one ran 200 passes of the product's `sync`, which now has momentum and the very stopping
measure under test. Plain EM in NumPy would take minutes for each audit. One loop in C, in float64, takes about 25 s on 3 million nonzeros.
It lifts the exported zeros by a thousandth of their row's mean, so that EM can raise them. On a small tensor the lift changed the gains in the fourth digit.
Its weakness is that plain EM takes one step on a rider's row in a pass, where `sync` takes up to eight.

**One search for all methods.** A seed does not fix the start, since a generation leaves out late trials: one seed of the hard tensor ended between
0.4108 and 0.4115 on different clusters, which is more than most methods differ by. So the rig stores the first job's starting rows, and later jobs skip the search.

**A slow node among shared cores.** Pausing one node of 32 for four fifths of the time would not slow it, because on 6 cores the others have only a fifth
of a core themselves, and leave it a whole one whenever they wait. So every node is capped. The price is that pauses come in bursts, and
one was long enough for the node to be taken for lost.

Most audits ran three at a time on the same cores, so their seconds are not reported. The audits and warm starts date from just before the kernel took threads.
Slow workers and slow links ran side by side, as did skew and the long period, with the methods taking turns.

## What we found

**The search does the work, and the methods only polish.** After it, `sync` with momentum needs 6 to 24 exchanges, and so does `elastic`. With equal workers the search is
three quarters of the job. The former lead of `elastic`, 2% in fit and six times fewer exchanges, came from a search that the baselines lacked. On these
tensors nothing is left of either. What remains is 2 or 3 barriers in place of one for each exchange.

**Slow links favour the barrier.** We expected the opposite. Both kinds of exchange move 5.5 MB, but one without a barrier takes twice as long, for `tied` and `--pull 0` too.
Such an exchange waits for its parts to be acknowledged before it is announced, and small messages queue behind large ones on a full link.
That is our guess at the cause, and it is untested.

**Slow workers still cost `elastic` several of their passes:** the first, those before the rest may be believed, the gathering, the final refit and the scoring.
Against a `sync` of only 11 to 16 exchanges, that leaves a ratio near a half.

**Skew leaves `elastic` nothing to skip.** Where blocks share the riders' rows, eight starting steps wait for every block, and the fit ends six exchanges later.
The quorum also counts work, so it must wait for the heavy blocks.

**A warm start saves no exchanges.** The search hands on a start that is as near the optimum as last week's result. The stand-in stops after about 6
either way. On the hard tensor both creep for 15 or 20.

**The stopping measure is cautious.** It extends the present pace over 200 passes, and the audit finds a tenth of the allowed gain or less, except on the bike trips (a quarter).
That is why a warm job spends up to half of its time within 0.1% of its end. We left it, since the one real tensor has the least room.
Before Aitken's extrapolation was added, the audit also passed on commuters (0.02% overall, 1.0% on a 512th), one heavy label (0.01%, 0.3%) and few trips (0.01%, 0.05%).
Those three were not run again.

**The search's budget shows at rank 256.** With 66 trials one seed reached 0.6056, in 119 s. The budget that falls with the rank reaches 0.6005 to 0.6010, in 7 to 9 s.
On the bike trips one seed in three ends 1.4% short, and `sync` from the same start ends there too.

**A new fare is handled.** On a simulated week of raw taps in which a new fare appears (rank 10), warm fits reach 0.3782 to 0.3790 and cold ones 0.3776 to 0.3792.
Neither puts any of the new fare's taps on cards that never use it. The warm ones mark 2, 3 and 5 components of the 10, so the marks depend on the seed.

## Again, with two sites and an allreduce of every mini-batch

The aim was 0.6 of the better baseline's time with stragglers on a thin link, and never over 1.05. **Both are missed.** Ratios are `elastic` over `sync`, by seed.

| Case | After the search | With opening and the search |
|---|---|---|
| Equal workers | 1.11, 0.75, 1.26 | 1.03, 0.88, 1.07 |
| Two sites | 0.93, 1.10, 0.94 | 0.97, 1.03, 0.98 |
| One worker at a tenth | 0.67, 0.43, 0.57 | 0.76, 0.53, 0.67 |
| Both | 0.65, 0.71, 0.68 | 0.74, 0.80, 0.78 |
| Both, at a twentieth | 0.71 | 0.77 |
| Both, at a tenth, where work may move | 0.66 | 0.79 |

The last column adds `elastic`'s opening and search to both. Other programs disturbed the later two seeds of the first two rows, and `sync`'s first seed under "Both", where the methods also had searches of their own.

- In one process, on tensors of a tenth the size, a straggler costs one whole pass and the last refit. Here the exchanges and times suggest two passes, besides its scoring. `elastic` then ends up to 0.1% higher than `sync`, so its stopping rule is the stricter one.
  Counting the groups' pace by whole strides saved a slow pass in one process, and none here. Looking at those rounds' residuals is the next step.
- `sync` needs only six passes, the last refit included. So no exchange rule can take a straggler's cost much below a third. Moving its work can, for either method.
- An allreduce of 256 nonzeros a worker needs 14,000 exchanges for a pass: 17 minutes at the measured rate (extrapolated). Its rows are sent dense. Its low fit is mostly that of a last refit which the time limit cut short, we suppose.
