# Closing the center

## The problem

Under `elastic`, blocks send how their counts have changed, and the center adds that up. So any error stayed for good. A model-run test of 94699a4e found two sources: [a shard that missed a step's rescaling](bugs/a-late-layer-was-not-rescaled.md), and [a guess of a lost block's counts](bugs/a-gathering-step-keeps-a-guess.md). Stations' totals were off by up to 8% and 31%. Each earlier remedy had been one more rule on when a verdict may be given, and each had left a way past it.

The design also has to suit [frequent kills](bugs/a-fit-has-no-end-under-frequent-kills.md): survivors should neither wait nor lose work.

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Seal the first exchanges of blocks that were lost together in one step, or none | Nodes announce several exchanges as one, so the sealing would have to be rewritten. A block that is back would wait for the slowest. Other errors would still stay. |
| Train on until no guess is left, also past the time limit | It is one more rule on verdicts, and mends only guesses. |
| Let the last refit count the shared modes, and make those counts the result | Every total would be exact, block by block. But the riders' rows would no longer be fitted to the final shared rows, and the refit could not score the version in passing, which costs a pass. |
| Send whole counts with the last refit | It saves a step, but that refit goes on without blocks that are away, and would start from rows that it then changes. |
| **A closing step** | Built |

## The design

- **While it trains, the center may hold a guess,** and nobody waits for a lost block. No version is saved meanwhile (`Decision.is_tentative`).
- **A closing step comes before every last refit** (`Plan.closes`). Each block sends the counts that it holds, whole, and the owners build the shared rows from those alone. It needs no pass, unless the block's last one [ended early](bugs/a-cut-pass-closed-the-center.md). Late blocks are gathered first, as before, and a dropped period now also restores the replica's counts.
- **A worker without counts of its own makes a whole pass,** at full weight, whatever the period. That is one rule for a block's new worker in training, for one that joins the closing step, and for all workers of an epoch that starts from a running sum. So an epoch that goes back to an earlier version also ends on counted rows.
- **Every step rescales every shard** of a shared mode, whichever blocks it names.
- `Memory.mass` is set only while the shared rows are as one step built them. That alone decides whether a closing step is due. What 94699a4e saved lacks it, and so is closed by a pass.

`LostBlocks` stays. It only says that no evidence of convergence counts beside a guess, and the result no longer depends on it.

The closing step waits for every block, so the promise that each has exchanged afresh has no exception any more. A block that is lost after that step makes only its last refit: the shared rows are final, and hold its own counts.

## What it costs

- One exchange more in each `elastic` Poisson fit, and one for each last refit that was begun too early. The warm start of `test_poisson_fit.py` takes six exchanges in place of five, and as many passes. Among 508 workers it took 0.4 s, so a large fit's [last pass now closes the center itself](three-steps-a-week.md) where that can be foreseen.
- A block that is lost near the end costs a pass more, also past a time limit.
- Under frequent kills, the end needs one gap in which a lost block is reopened, refitted and counted. The last save already needed a gap for a reopening, a refit and the score. The survivors' counts stay staged through any number of epochs, and they have nothing left to train.

If that gap proves too long: the counts that a block inherits *alone* are exact, and so is the sum of a group of which none has exchanged. The closing step could take those as they are. It would weaken the promise again, so it was not done.

## What is not built anew

If even the closed and refitted best version is worse than that version as it was saved, the job ends on the saved one. It is a running sum without a guess. The other methods [now close too](bugs/fits-ended-on-a-samples-counts.md).

## The fault checker

It had allowed half a block's error in the total at any step after a double loss, and so in a saved version too. Now:

- Every saved version has the tensor's total to a thousandth.
- So has every step, unless a guess is left. Then only a step that replaces a guess may change the total at all, and the old bound holds for that one step. An empty proposal no longer ends a guess.
- The final shared rows must come from one step that took whole counts from every block.
- The replay rescales the shards that a step does not touch.
