# Resuming from the workers' memory

Every failure returned every shard to the latest version. On 512 machines about half of what four failures cost was training done again, and saving more
eagerly gained nothing, since a save slows the steps beside it (512-machines.md). A fit now trains for about ten exchanges, so even one intermediate save is a large part of it.

## Where a consistent state is

| Source | For | Against |
|---|---|---|
| The surviving owners | They are newest | They may stand at different steps, and the lost one's rows are gone |
| A copy of each shard in a second node's memory | No refit of shared rows | A transfer in every step, and the same question of which step |
| **What each worker last read** | It is all as of one step, by the protocol's own rule, and it is there anyway | The controller's state is with the coordinator, which may be what died |

So the answer to an announcement carries the coordinator's snapshot, and the worker keeps it unopened beside its rows. It is the controller's memory and a byte or so for each block. The next epoch
takes the newest step of which every shared shard has a holder. A new owner is usually a worker itself, so it finds its rows in its own memory.

## Private rows

A survivor's are exact if its last read followed its last exchange up to that step. The others are the lost block's, and those of blocks that the step named but that never got to read it.

We first meant to let them catch up in their next exchange, as a Poisson replica's would. But then a version could hold private rows that miss an exchange which its shared rows have, which
P2 forbids, and for other losses first rows beside trained shared rows would look like a divergence. So such a block refits them before it trains, and no step pins until it has been named. The simulator's rule for P2 needed no change.

Replicas are made anew. A kept one would believe that its last proposal was applied, which is just what a failure leaves open, and its thread may still be running. Making one took 13 ms
for a block of 5.9 million nonzeros.

## Round trips

| | Before | Now |
|---|---|---|
| Raise the epoch, and wait 0.1 s for more failures | One after the other | Together |
| Open, and list the files | Two calls to every node | One, through the heads |
| Fetch the snapshot | | One call to one node |
| Blocks and shards | From disks | Shards from memory; one block from a disk |
| Start the workers | A call to every node | Through the heads |

With 54 nodes on 3 cores and 2.2 million nonzeros, the phase `recover` took 0.38 s after an owner was killed and 0.27 s after the coordinator was. The fits were 0.36610, as without a failure, and both results were verified.
`benchmarks/exchange.py --kill` lists the calls. Separate machines are not measured here.

## Saving less

A version is now needed only when no worker is left with the shared rows, so a job trains for ten times a save's duration between two, where it was three, or 1.5 after a failure. The first
save's duration is estimated from the factors' size, which gives 6 s for the weekly tensor on 512 machines. A node that returns no longer hurries a save in order to take a block back.

The cost: a power cut of the whole cluster loses more training, and a short fit shows no version before its last.

## Left as it was

- Survivors do not step while a paused node is still in the view, unless it is no owner and lies in another row. Leaving it out within an epoch would save at most the 3 s of
  detection in a fit that ends with a barrier anyway, and it would break the rule that a view is fixed.
- A job whose latest version has lost every copy of a shard still stalls, although its workers might hold a newer center.
