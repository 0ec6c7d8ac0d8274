# With one machine of eight killed every 4 s, a large fit has no end

Status: fixed, at [the fourth attempt](#the-fourth-attempt).
Cases: cluster 5, K35, K53

**Found** in the project's own [measurement](../machines-that-go-and-come.md).

**Repeated** with eight network namespaces on three cores of a crowded host, at rank 32. Each victim fell silent, and a new machine was started.

| Nonzeros | Clean | Under kills |
|---|---|---|
| 38 million | 14 s | 18, 25, 27 and 33 s. A fifth run was still searching after 120 s. |
| 101 million | 23 s | No end in 90 s: 22 epochs, 33 s of recoveries and 3 s of training |
| The same, if after two losses no epoch ends for a newcomer | | No end in 90 s: 16 epochs, 20 s of recoveries and 13 s of training |

**The attempt** in the last row is one more condition on `_gains` in `jobs/watching.py`. It was not kept, since the fit still did not end, and a job would go without new machines for good.

**What was left.** The job had only 4 to 7 machines, since starting the new ones used the same cores. And each failure drops the period under way, so a period that outlasts the gap between kills never counts.

**A second attempt** let a survivor's period run on through the end of an epoch, and used it in the next if the block's exchange was the same. It ran in the simulator only, with two seeds for 120 s each:

| Period | Without | With |
|---|---|---|
| 1 s | Ends in 12 s | Ends in 8 to 12 s |
| 1.5 s | No end, 63 steps | One ends in 12 s, one makes 64 steps |
| 2.5 s | No end, 32 to 33 steps | No end, 37 to 38 steps |
| 4.5 s | No end, no step | No end, 23 to 27 steps |

It was not kept, since the fit steps on and still does not end. The last steps need every block at once, and with a period above the gap some block's worker is always younger than a period. Each block's last refit would have to be stored on two machines by itself, against a center that stays fixed across epochs. That was not built.

**The third attempt** built that, and [was kept](../late-blocks.md). Periods run on, lost blocks join late, and the last refit and its save go block by block. With kills from the start of training on, the fit of 101 million nonzeros ends in 2.2 times its clean time.

The load and the search then ended, and [the blocks were stored first](../failures-before-the-first-step.md). But training had not converged after 150 s.

## The fourth attempt

The same fit ran on five cores of a busy computer, with eight machines of 0.45 of a core. A clean one took 11.2 to 14.9 s. Every node logged its spans, and the controller each step, since a trace loses those of the dead.

| One replaced every 4 s, from the submission on | Seconds |
|---|---|
| 94699a4e | 57.3 |
| c34cfd08, with the closing step | No end in 100; 62.8 |
| Causes 1 and 2 mended, and each node a relay for its own four blocks | 45.7 |
| And 3, 4 and 5 | 37.6, 37.4 |
| As it was kept, without those relays. Clean fits beside them took 12.5 and 12.8 s. | **33.7, 33.5, 33.6, 29.4** |
| At 65d2fc6b, with other victims, beside a clean fit of 14.0 s | **41.5** |
| With kills from training on | 26.7, 33.0 |

So it takes 2.3 to 2.96 times the clean time, where the target is 3, and a run with more lost leaders may miss that. Three results were verified. The computer's load changed between the rows, so they do not tell each cause's share exactly.

### The causes

The earlier attempts looked at what survives a failure. What was wrong was that a lost block came back after 3.5 s, just as the next one went.

1. **The end waited for lost blocks twice.** One that was lost before the fit seemed to converge had to exchange, and the round of its return could not be judged. In the run of 62.8 s the residual was 0.74 after 48 s. The closing step now counts every block afresh anyway, so a lost block is simply late, as a slow one is. Only a guess of its counts still holds the end up.
2. **The heir fetched the counts of 24 blocks,** 36 MB, to work out its own. Each node now adds up its blocks' first.
3. **It fetched its blocks one after another** from busy holders, in 1.3 to 2.1 s. Side by side that takes 0.7 to 1.0.
4. **Four blocks a node doubled a step,** from 0.45 to 0.95 s, since each exchanges all the shared rows. With two a step takes 0.55 to 0.8 s, and a lost node's sorting still fits a gap.
5. **The repair fell behind.** A new leader waited 2 s before it looked at a running job, and six of 28 blocks came down to one copy. In the run without an end, labels had lost all three after `loaded`, and making them again needs one long gap. After two losses a running fit now gets the datasets' [quick repair](../machines-that-go-and-come.md#the-first-loss-was-the-slow-one). No file was then seen with under two copies at an epoch's start.

**Is "converged" still right without the first wait?** `experiments/lost_blocks_audit.py` loses one block of eight every third or fourth step, for 3.5 passes, on five tensors. In ten fits, 200 more passes gained at most 0.07% overall and 9.3% on a 512th, where 1% and 25% are allowed. With the wait it was 0.07% and 9.0%. Four fits ended one or two exchanges sooner.

### One replaced every 10 s

`elastic` had taken 1.4 times as long as `sync`. It kept its blocks whole for 6 s after a failure, so that the others could train on. But eight blocks on seven nodes halve the pace. It then moved the second block to the newcomer, and later shared the blocks out anyway: three recoveries where `sync` had one.

Now it shares a lost block out at once, as `sync` does. Blocks stay whole if failures come under 7 s apart, if there are idle nodes, or if the nodes with a second block have a 16th of the slices at most.

| Seconds | `elastic` | `sync` | Ratio of the means |
|---|---|---|---|
| c34cfd08 | 24.6 | 20.8 | 1.18 |
| Now, one method after the other | 20.5, 19.9, 22.5 | 21.2, 21.0, 21.3 | 0.99 |
| Now, in turns, with three seeds | 18.4, 19.2, 21.0 | 18.4, 21.9, 21.3 | 0.95 |

That is a draw, and no gain: among eight machines both now do the same. Most of either time is the first kill, which falls at the end of the load. It costs the survivors their periods under way, and the promises say so.

### What failed, and wrong guesses

- **That the rounds' evidence was the limit,** as the last entry held. With blocks back after 2 s, two or three rounds in a gap can be judged, and that is enough. Private rows were not made to outlive their machine.
- **A node as the relay of its own blocks** sends a quarter of the bytes, but steps still took 0.9 s. It went with the four blocks.
- **Keeping the first grid of eight** ended in 40.9 s, but its load ended 0.1 s before a kill, and would not on a slower machine.
- **Spreading a lost node's blocks over the survivors** was not built. By calculation the oldest node then comes to have seven blocks of 28, and the newest one.

### What is left

- A kill stops all for about 0.8 s, or 1.7 s if it is the leader's, and the repair takes perhaps a fifth of the processors. With seven machines of eight, that alone is twice the clean time.
- The search drops its samples while its winner is entered in the ledger. A leader that is lost just then costs a generation from scratch, which was 4 s in one run.

### The promises

"Storing them" and "blocks must return as fast as they are lost" are withdrawn from what an end needs. A node stores its blocks in less time than it builds them, and each is entered by itself. Blocks return in the gap that the last refit and its save need anyway. "No block is split for 6 s" is withdrawn too.

A tiny job can still begin again in its first 3 s. That costs at most those seconds, and no answer. It is a choice, and no limit of any system: saving each stage would slow every tiny job.

**Tests.** `tests/simulation/test_frequent_kills.py`, which fails without the fixes, and `tests/model/test_lost_blocks.py`. The time itself has no test.
