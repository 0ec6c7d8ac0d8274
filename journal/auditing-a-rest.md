# Auditing a rest

## The problem

Under `gaussian` and `huber`, components can grow and cancel. Such a fit [creeps and then jumps](squares-on-wide-tensors.md#the-cause-is-a-swamp), and about one in fifteen failed the audit of "converged" (K7). So all that explained under half of the squares [ended as `stopped`](bugs/sound-fits-were-stopped.md), with status 3. That includes real data: bike trips by bike, station and hour of the week, from a rank of about 20 on.

## The options

| Option | Numbers | Outcome |
|---|---|---|
| Doubt only where a component lies on few slices | That share was 0.04 to 0.13 on bike trips, and over 0.6 on power-law noise. But uniform noise failed the audit at 0.14. | No line to draw |
| Doubt only where one slice has much left to explain | Up to 13 times a mean 512th's gain on bike trips; a failure at 15 | The same |
| Go on for 200 passes, and rest again | Tried before: 2 of 19 still failed | Nothing is known of the 200 passes after those. |
| **Go on for 200 passes, and return to the rest** | Below | Built |

## The design

When the last refit shows that components cancel, every block keeps the rows that it reads next (`Plan.marks`). The fit goes on for 200 synchronous passes. If those gain under 1% overall and 12% in every group, the blocks propose the kept rows (`Plan.returns`), and the fit has converged. Otherwise it trains on to its next rest.

So "converged" is then measured, and not foretold. The passes of an audit that is passed are thrown away. In the fits below they had gained 0.25% at most.

No version is saved during an audit, since the job could not end on an earlier and worse one. An epoch that ends loses the kept rows, and the audit begins again, once. A fit that has lost two audits, or runs out of time or of passes, is `stopped`, and names `--ridge` as before.

## What it gives, and what it costs

Fits in one process, on two blocks, judged by the independent audit, which allows a group 25%.

| Tensor | Fits | The worst group at the first rest | Now | Median exchanges, before and now |
|---|---|---|---|---|
| Power-law noise, 600 × 100 × 60, rank 12 | 16 | 30%; two failed | 9.5% | 157, 444 |
| 1,500 × 800 × 500 | 16 | 14.5% | 13.7% | 397, 624 |
| 600 × 400 × 300 | 16 | 17.6% | 14.7% | 399, 713 |
| Uniform noise, rank 40 | 3 | 26%; one failed | 12% | 200 more |
| Bike trips, `gaussian` at rank 40 and `huber` at 20 | 5 | 5.9% | 5.9% | 200 more |

All 56 were stopped before, and all now converge. Another 49 fits of such noise, with new seeds and four of them under `huber`, all converged and left 20% at most. Two in three pass their first audit, and the longest took 2,750 exchanges. So K47, that such fits take unevenly many exchanges, becomes worse. Through the command, bike trips at rank 32 took 6 and 7 s where 94699a4e took 5 and 4, and two seeds of `three-large` at 6 million took 26 and 29 s for 9 and 18. A ridge of 0.01 avoids all of it.
An audit holds one more copy of the block's rows, which the estimate of memory does not count. The generator's three kinds of week had ratios under 3 at ranks 8 and 24, so they are not audited.

## Wrong guesses

- **That the private rows need not be kept.** The last refit is damped, and did not find them again: it left 0.4% to gain, where the rest had left 0.14%.
- **That training's own passes would do.** They drop their momentum at every rise. In 200 of them a group gained 7%, where the independent audit gained 30%. The audit now keeps a momentum of 0.9.
- **That an audit could simply begin again.** A model-run test killed a node every 120 exchanges, and the fit had no end after 12 kills. Hence the bound. The count is in the controller's memory, so a job that goes back to a saved version each time, as one with a single worker does, still needs one gap of 200 passes.
  Saving the rest as a version, and adding up the gains over epochs, would let such fits converge too. It was not built: refitted private rows would pass for gains, and the return would need an epoch of its own.
- **That `huber` needed nothing more.** Where it draws its zeros, the audit ran into the 300 passes that [a confirmation](confirming-a-rest.md) may wait, and two fits of six were stopped. Its passes no longer count there.
  One of the six then ended on an earlier version whose sampled loss was lower, and said "converged" of those unaudited rows. A doubt of the version that a job has gone back to now makes it `stopped`.

## What is left

Lost private rows are rebuilt by one damped step, which falls short where components cancel. With half of them lost, a fit of 0.236 fell to 0.228, and was back after three exchanges. A model-run test saw 0.17 fall to 0.03, also at 94699a4e. With the leader killed every 120 exchanges, two runs of four had no end after 12 kills. In the one that we looked at, versions were saved throughout, so the fit seems never to have reached a rest. That was not followed up.

**Tests.** `tests/model/test_audit.py`, and `test_an_audit_that_loses_its_rest_begins_again` in the simulator.
