# Training, and when it ends

[Fewer passes](fewer-passes.md) has since changed the momentum, the least pull and the rule for groups. This replaces [stopping](stopping.md), [Gaussian settling](gaussian-settling.md) and most of [drift](drift.md). Fits are at rank 32 on `neighbourhoods` of 74 million nonzeros in 14
blocks, from one searched model, whose optimum is 0.3015.

## What local steps are worth after a search

| Rule | After 2 exchanges | 4 | 6 | 9 |
|---|---|---|---|---|
| Whole passes of `sync` | 0.2989 | 0.3002 | 0.3006 | 0.3009 |
| With a momentum of 0.6 | 0.2989 | 0.3005 | 0.3010 | 0.3012 |
| With 0.8 | 0.2989 | 0.3006 | 0.3010 | 0.3013 |
| 16 local steps, no spring | 0.2956 | 0.2956 | 0.2953 | 0.2950 |
| With the old anchor of 3 | 0.2980 | 0.2986 | 0.2988 | 0.2989 |
| With the old pull of 0.5 and step as well | 0.2993 | 0.3004 | 0.3007 | 0.3010 |
| With an anchor of 30 | 0.2993 | 0.3005 | 0.3009 | 0.3011 |
| The old pull and a momentum of 0.7 | 0.2993 | 0.3007 | 0.3011 | 0.3013 |

Free local steps lose 2%: a block has 11 riders a station, and learns them by heart. Held firmly, they gain about half an exchange on `sync`, and momentum gains three to five.
We had hoped for more. A fit that starts near its optimum is limited by what a block knows, not by how many steps it takes.

Keeping some heat for the first exchanges ended 0.0003 higher, after 14. It would hide the progress from the gauge, so only the handed-over model is warm.

**The pull.** The right spring is James and Stein's: trust a block's move by the share of it that is signal. The noise of a count is about the same for every entry and the signal grows with
the entry, so the spring goes as one over the entry. The old rule had a constant anchor beside a scheduled pull, which is why wiring that pull to zero changed nothing. Now there is
one number, and it is measured: 1.2 at the second exchange, 22 at the third, and 1,000 from the eighth.

## Steps without a barrier

The old owner took a late block's share of the center to be the center itself. A step without one block of eight is then off by that block's noise, which we put at 30 times what
the stopping rule must resolve. That, we think, is why every fit had to end behind barriers.

| Option | Verdict |
|---|---|
| Owners keep each block's latest proposal | Exact, but 800 MB of state at 512 blocks |
| A stale correction applied at every step, as in SAG | Not built. A tenth of the blocks at a twentieth of the speed would have theirs applied twice over. |
| **Workers remember their own, and send the difference** | Exact, additive, and no state on the owners. An epoch's first step must hear from everyone. |

Deadlines went with it: a slow worker finishes its pass and joins a later step. The cost is that its old counts hold the center back meanwhile, and would stop it for good, which looks like rest. So
the stopping window reaches back to the latest exchange of such blocks. Other losses weigh proposals by matrices that the owners would have to keep, so there `elastic` waits for every block.

## Hiding the exchange

`experiments/hidden_exchange.py`, on 30 million nonzeros in 8 blocks, from a single trial's model. Shortfalls in per cent:

| Part of a pass taken before the new center arrives | Momentum | After 4 exchanges | 8 | 12 | 24 |
|---|---|---|---|---|---|
| None (kept) | 0.75 | 0.54 | 0.23 | 0.14 | 0.06 |
| None | 0 | 0.72 | 0.41 | 0.29 | 0.14 |
| Half | 0.75 | 0.84 | 0.42 | 0.28 | 0.16 |
| All | 0.75 | 1.22 | 0.71 | 0.78 | 2.08 |
| All | 0.5 | 1.22 | 0.69 | 0.57 | 0.66 |
| All | 0 | 1.23 | 0.70 | 0.50 | 0.27 |

Hiding half of a pass doubles the exchanges to a given fit. Hiding all of it takes over three times as many, and makes momentum unstable. A round on separate machines is a pass of 0.14 s and 0.26 s of
exchanging and waiting, so hiding could save 35% of a round at most. It lost, and workers rest instead. Steps that follow a worker's own replica would be less stale, but the first table shows what those cost.

## One stopping measure

| Candidate | Verdict |
|---|---|
| The size of the center's step, in EM's metric | Free for Poisson. But it has the loss's units only there, and a dense tensor with large counts would seem at rest from the start. |
| **The gain for each synchronous pass, overall and by group** | The same quantity, in the audit's own units, for every loss |

- **The gauge first showed losses for 20 rounds** while the fit rose. Its sample was the search's shared sample, which the first center knows by heart. Samples now come from the other end of a block.
- The range of the loss in the window, as a guard against luck, kept small `beta` fits going for over 1,000 passes. A fitted slope with two standard errors ends them. Those fits also had too few drawn zeros; a small tensor now draws 16,000.
- A pace kept up for 200 passes is a harsh test while it is still halving with each exchange. On 64 machines it took 14 and 17 exchanges. With Aitken's estimate of where the pace levels off, 9 to 11.
  It is used only within three times the limit, and only while each fall is under 0.6 of the one before. Without that last condition, a constant pace passed.
  At first it applied to the overall pace too. The fault checker recomputes that pace, and twice found a "converged" fit above the limit, once by 2.1 times, although further passes gained
  only 0.15% in the case that we audited. It now applies to the groups alone. On 512 machines that cost about two exchanges: 11 and 12, where nine runs had taken 9 or 10.
- A stride under momentum counts as 1 + momentum times the one before. Without that, the test would be four times stricter than its definition.

`tied`, `average` and short periods rest where their bias balances their progress, which no pace can show. So a replica says whether it is precise, and each plateau halves the step until it is. That replaces the trial of 200 passes.
