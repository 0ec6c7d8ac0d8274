# Training that outlives an epoch

## The problem

Any failure or move ended the epoch for everyone. The next one waited until the lost block was back and refitted, began with a step of every block, and needed two rounds before it could judge convergence. Every period under way was dropped, and so was the last save.

On 499 machines, eight failures within 7 s stopped training for 13.4 s, and cost 22 s in all. With one machine of eight replaced every 4 s, [a fit had no end](bugs/a-fit-has-no-end-under-frequent-kills.md).

The limit is what the lost block itself needs: a verdict, its reopening, a refit, a pass and its part of the save. Nobody else has to wait for any of that.

## The options

None of the first four was built. They were rejected by reasoning.

| Option | Why not |
|---|---|
| Replace a node within its epoch | In the mesh nearly every node is a relay, and among eight machines every one is an owner. So a worker's loss is an owner's, and mending that is what a new epoch does. |
| Begin each epoch anew from the blocks that are there, and let the center's own share stand in for the others | The center then lacks the lost block's counts until all blocks are there at once. If a block takes longer to return than the gap between failures, that never happens. |
| Let a returning block take its first counts for those that the center holds | The difference stays in the center for good. |
| Send each block's counts to a second node with every exchange | It doubles an exchange's traffic in every fit, for the few that meet a failure. |
| **Keep epochs as the fence, and let workers outlive them** | Built |

## The design

The end of a fit has changed since: [a closing step](closing-the-center.md) needs every block's own counts.

The center is the sum of every block's latest counts. So the counts of a lost block are the center less the survivors', which one sum over the survivors gives. The node that takes the block over inherits them, and proposes its changes from there, as any late block does.

- A worker's replica and its period run on when the epoch ends. The next epoch takes the result as the block's next exchange, if the step that it resumes from names the same last exchange.
- The controller's whole state travels with each step, so a new coordinator goes on without a step of every block.
- A block that is back is let in by a step that names no exchange, and reads the rows as of that step.
- Blocks that were lost together share their counts by their sizes. The sum stays exact, and once one of them has exchanged, the others must too before the fit converges.
- The last step does not wait for a block that is away. That block makes its last refit as an exchange of its own when it is back, and meanwhile each finished block's rows are copied to a second node. A failure during the last save then costs a reopening and the save.

This is for `elastic` Poisson fits with private slices, in memory. The other losses keep their blocks' proposals at the owners, where they are lost with an owner, and the other methods wait for every block anyway.

## What was measured

Real machines are eight network namespaces of 0.45 of a core, with 101 million nonzeros at rank 32 from files. **The computer was two to three times overbooked, the clean time wandered from 18 to 24 s, and each case ran once.** One machine vanishes every 4 s, which may be the leader, and an empty one is started.

| Kills | Code | Outcome |
|---|---|---|
| From the submission on | Before | No end in 90 s. The load ended after 54 s, and training never began. |
| From training on | Late blocks alone | No end in 52 s: four steps |
| | And blocks stay whole after a failure | No end in 57 s: 26 steps |
| | And a replacement takes a second block at once, but on a quieter computer | **Converged in 39.5 s for a clean 17.9**, through 7 kills, and verified |
| Five, from the submission on | Late blocks | Converged in 46 s, and verified |
| From the submission on | Nearly all of it | **No end in 80 s.** The load ended after 13 s and the search after 36. Training then made 27 steps. |
| From training on, with `--grid 32x1x1x1` | The same | No end in 47 s, and none in 35 s when a late block's first period went first |

A recovery in training took 0.3 to 0.7 s from the verdict, where it had taken 1.5 to 1.9, and the periods ran on through it.

In one process with a virtual clock, 5 million nonzeros on eight blocks converged after 6.7 passes' time. Losing a block every 6 passes, for 3, took 14.9. Losing one every 4, for 4, so that some block was always away, took 17.9. Both fits were 0.07% higher than the clean one.

In the simulator, a fit whose periods of 4.5 s outlast the 4 s between kills now ends within the 60 s of its test. Before, it made no step.

With one machine at a fifth and at a twentieth from the start of training on, the fit took 1.11 and 1.15 times one clean run's 25 s. It moved work as before.

## Wrong guesses

- **That a failure's first epoch may even out the blocks.** An assignment of ranges followed the first kill by 1.6 s, and assigned blocks cannot join late. Blocks now stay whole for 6 s, and an assignment is given up if failures keep coming.
- **That two failures are reason enough for that.** On 70 machines, two kills 2 s apart had every node open its block again, for 4 s. Failures must now have gone on for over 9 s. That was not run there again.
- **That a late block could be refitted after the last step without an exchange.** A block that was lost just after a version would then not have exchanged since, which the promises forbid.
- **That an order to hurry can wait for a block that is away.** It made that block drop its last refit, which had the same sequence number. A fault test found that, and also that a new worker's missing gain made the pace seem 28% lower.
- **That any step shows progress.** A job that killed a node in each epoch still made steps, and so never let other jobs by. Only a step that takes the slowest block further counts now.
- **That training was what kept the fit from ending.** From the submission on, the load and the search take most of the time. A load that had outlived the machines which listed its files also began again twice, since nobody could judge the files' stamps. Later machines now do.

## What is left

Most of this [has been mended since](bugs/a-fit-has-no-end-under-frequent-kills.md#the-fourth-attempt), and a small cluster now shares a lost block out at once.

- A load needs one gap of about 3.3 s for the lost blocks' rows, the labels and the build, and the blocks then need another to be stored.
- A failure in the load cuts four blocks a node. Those of a node are lost together, so all must return before the fit may converge, and on overbooked cores they returned more slowly than they were lost. In two runs the job read its files again after `loaded`, so some block had probably lost all three copies.
- A late block's first period goes before its node's others, and no survivor's block is moved after a failure if nodes have several. Neither gain could be told from the noise.
- A failure before the first step is no cheaper than it was, since that step needs every block. On 70 separate machines, two kills in the search made a fit of 6.2 s take 17.2. The earlier code took 26.3 s, but there the second victim was the leader.

## Moves, and shorter steps

A move is now priced at 3 ms a node, which is what it cost among 499. A machine that is named slow in training or in the last save must first have cost as much. A dataset's blocks are never stored, and a job beside a slow machine opens once. These follow from the traces of 499 machines, and were not timed.

**Estimating passes on small blocks gained nothing.** In one process, 192 blocks had seven riders a station, as on 499 machines. A step was charged 0.2 s, and 0.58 s for a whole pass. The fit was never near enough to convergence for an estimate until it had converged. It took four passes and a refit, for 4.0 s, and with estimates allowed a look more, for 4.4 s. That is one easy tensor, and the threshold stays.
