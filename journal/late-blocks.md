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

The center is the sum of every block's latest counts. So the counts of a lost block are the center less the survivors', which one sum over the survivors gives. The node that takes the block over inherits them, and proposes its changes from there, as any late block does.

- A worker's replica and its period run on when the epoch ends. The next epoch takes the result as the block's next exchange, if the step that it resumes from names the same last exchange.
- The controller's whole state travels with each step, so a new coordinator goes on without a step of every block.
- A block that is back is let in by a step that names no exchange, and reads the rows as of that step.
- Blocks that were lost together share their counts by their sizes. The sum stays exact, and once one of them has exchanged, the others must too before the fit converges.
- The last step does not wait for a block that is away. That block makes its last refit as an exchange of its own when it is back, and meanwhile each finished block's rows are copied to a second node. A failure during the last save then costs a reopening and the save.
