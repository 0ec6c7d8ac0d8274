# Twenty seconds on 512 machines

The same 512 one-core machines ran everything here, with the input on their own disks. Today's totals are in [the figures](../docs/performance.md). The machines were
quicker than those of [the first runs](512-machines.md): 56597c8 took 32 and 33 s on them, not 55. So only comparisons within this entry mean anything.

## Where the time went

| Cold, in seconds | 56597c8, two runs | With the tree and the shorter search, two runs | What limits it now |
|---|---|---|---|
| List and survey | 2.3 | 0.6 and 1.0 | Round trips |
| Shuffle | 5.6 and 6.0 | 4.3 and 4.5 | 25 MB a node cross the network twice, through the slowest machine too. On 64 machines the same bytes a node take 2.3 s. |
| Labels and blocks | 1.1 and 1.3 | 0.9 and 1.1 | Four barriers |
| Search | 13.1 | 4.6 and 4.8 | 2.6 to 2.9 s without the block copies |
| Training | 5.1 and 5.4 | 4.6 | The slowest machine |
| Save | 0.4 and 0.5 | 0.4 and 0.5 | |
| Export | 2.8 | 1.8 and 2.6 | 367 MB into one client |
| The client's start | 1.1 and 1.3 | 1.0 | Imports and submitting |

Later runs on the same machines were slower in every phase: 26.8, 24.5, 25.1, 23.4, 21.0 and 22.2 s at 8ebe846. So was 56597c8 right after them, at 50.4 s. Most of that
is therefore the machines, but the search had also grown by the lineages that stability needs, and we did not tell the two apart.

## A step waits for the slowest machine

One step of 0.53 s, from its seal: the rows are read by 0.10 s. A pass takes 0.11 s at the median, 0.18 at the 90th percentile, 0.25 at the 99th and 0.33 at most, on
blocks of one size. Staging takes 0.03. So 99% of the blocks are ready at 0.40, and the rest of the step is spent on the last five. The same few machines are slow in every step.

Not waiting looks like the cure, and lost in a model of this spread, since late blocks cost further steps ([training](training.md)). `sync` needed the same 9 exchanges and
trained in 3.9 s, in one run. With workers this equal, elastic averaging gains nothing.

## Block copies cost 3 s of a warm fit, whenever they are made

Each node sends its block to two others, which is about as many bytes as the shuffle. Two runs each, interleaved:

| Copies | Warm | Cold |
|---|---|---|
| At once | 18.4, 18.0 | 18.5, 17.5 |
| After 1 s | 17.9, 16.5 | 18.0, 18.0 |
| None | 15.2, 15.0 | 16.5, 16.7 |

A delay only moves the cost from the start of training (2.4 s down to 1.1) into its steps (4.5 s up to 5.3). We first blamed the compression, and gave it threads of the
lowest priority. Starting a warm fit took 2.0 to 2.6 s with them and 2.3 to 2.9 without, so they went again: the cost is the network's.

We keep the copies, at once. Without them, a machine that holds input and dies stalls the job until it is back. Even without them a warm fit would miss 12 s: loading
takes 6 s, and the export and the client's start 3.7.

## Small things

| Change | Its own gain |
|---|---|
| Bundles come nearest to their size instead of staying under it, and one core reads one at a time | Every node had a third, tiny bundle, read and sent after the rest. The shuffle's mean went from 4.6 s (5 runs) to 4.3 (18 runs). The two were not measured apart. |
| Each node has its own order of a file's holders | None that we could see: 24 owners still needed up to 1.5 s for one file beside the copies |
| Writing a generation to the ledger while the next runs | 0.02 s a generation. Taken out, since a failure could then cost two. |

## From 22 s to 14

Other VMs, and tensor seed 41, at 56fd816. The changes were timed as they landed on 64 VMs with the same nonzeros a node, two or three runs each. A row can hold several changes.

| Commit | What came with it | Cold | Warm | The phase that moved |
|---|---|---|---|---|
| 3c045e6 | | 11.9 | 9.9 | |
| cc7f290 | Loading in cached batches | 12.3 to 12.7 | 11.1 to 11.6 | Survey 0.37 to 0.1. The shuffle stayed at 2.4, and the search was slower, for a cause that we did not find. |
| cac0b27 | Squeezed chunks and blocks; spare nodes | 10.1 to 11.3 | 8.3 to 8.9 | Shuffle 1.85; the search beside the copies 4.3 to 2.9, and 2.9 to 1.5 warm. Without spares: 10.2 and 8.5. |
| 5991b2e | The last refit gauges the fit; fewer messages; h11 | 8.9 to 9.9 | 8.1 to 8.3 | Training 2.8 to 1.8 cold; shuffle 1.65 |

The trace gave the largest gain. Saving a block took 1.45 s of a node's core, and the search waited for the slowest node that did so. We had thought of moving the copies; making
them a third of the size cut that to 0.4 s.

On 512 machines the shuffle (3.1 s), the export (2.1), the client's start (1.2) and five steps of 0.44 s still keep a warm fit just over 12 s.

### Failures before `loaded`

The first kill came 0.2 s after the blocks were built, before its block had a copy. Rebuilding it needs every machine's input, and the next failure paused one of them, so the job
waited the whole 30 s: 50.4 s. On 64 machines the rebuild had ended just before the pause, and the same failures cost 7.5 s. We then timed them from `loaded`, which is what is promised:
9.2 to 15.6 s more than the same seed's clean run. In the worst run, 8 s passed between the coordinator's loss and `running`. That was not traced.

## What we would try next

- Give slow machines smaller blocks. The grid is fixed before anyone's speed is known, but the last job's passes would tell.
- Send each chunk to the block's keepers as well, so that `loaded` comes with the blocks. It would triple the shuffle's second hop.
- Letting the shuffle's first hop keep what it forwards is no substitute for copies. By calculation, 5 machines of 512 would include some entry's reader, relay and block in one case of ten.
