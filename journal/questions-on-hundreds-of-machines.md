# Questions without riders on hundreds of machines

## The problem

[On 496 one-core machines](where-the-time-goes.md) a fit of station × hour × fare took 12.5 s, besides [a fault in its listing](bugs/a-question-connected-to-every-holder.md). Eight at once took 24 to 39 s. The targets are 6 and 10. We read two of those traces beside the machines' counters.

| What they showed | The cause |
|---|---|
| A step took 143 ms, of which the median block computed for 15 and spent 20 on messages. | The 6 kB of shared rows had 20 owners, so a step had 400 calls. The rule for owners had no lower bound on their bytes. |
| Three of the 20 workers took two to three times as long for a pass. | They had run at 0.37 to 0.71 of the median in the refresh before, but only machines under 0.4 are left out. |
| With eight at once the median node counted for 1.2 s, and the last three for 5.2 to 7.0. | One was the leader, whose core was full and which also received up to 30 MB of cells a second. The others were slow machines. All eight questions chose the same 331 nodes. |
| A count took 0.35 s of a core, mostly in the kernel. | Probably the fresh pages of its 36 MB table, which 4 million rows do not pay for. |

## Would fewer machines be quicker?

These are of 20 nodes on one computer, with 9.7 million nonzeros at rank 8. Each ran three times, in turns. The host's load average was 130 to 170 on 32 cores, so only large differences and processor seconds count.

| Blocks | Owners | Search, s | Training, s | Steps | Processor seconds of all nodes | Fit |
|---|---|---|---|---|---|---|
| 20 | 20 | 4.7 to 8.1 | 6.6, 8.9, 6.5 | 15 to 17 | 34.9, 36.8, 31.1 | 0.6589 |
| **20** | **2** | 4.5 to 8.4 | 3.1, 5.3, 4.8 | 17 | 28.3, 31.9, 27.7 | 0.6589 |
| 10 | 2 | 2.3 to 6.9 | 5.0, 3.6, 2.7 | 11 | 24.8, 25.6, 24.4 | 0.6582 |
| 7 | 2 | 4.0 to 5.1 | 2.0, 3.4, 2.9 | 10 | 21.1, 23.0, 22.0 | 0.6482 |
| 4 | 2 | 3.4 to 7.7 | 2.8, 9.1, 6.5 | 11 to 43 | 22.1, 28.4, 24.9 | 0.6581 to 0.6589 |
| 1 | 1 | 11.9 to 13.9 | 2.5, 3.4, 3.1 | 14 | 23.0, 21.4, 21.6 | 0.6583 |

One machine trains as quickly, but searches for 12 s. Seven found a fit that is 1.6% lower. So the number of blocks stays. **Our wrong guess** had been that the blocks were too many, where it was the owners.

## What changed

The figures are of one question on 200 simulated one-core machines, by `benchmarks/rounds.py` with a question as its job. It has a hundredth of the taps, and 12 blocks.

| Change | What it gains |
|---|---|
| An owner gets at least 50 kB a step, and there are at least two. | 704 calls of training in place of 4,224 |
| A node counts 8 million rows, not 4, before the next is taken. | 1,586 calls for cells in place of 3,186 |
| Where there are spares, the leader and the ledger's hosts neither count nor pass on cells. | Not measured by itself |
| Of a file's holders, the one counts that would end first, by its speed and other jobs' counts. | Not measured. Eight questions share three holders, where two of them did all. |
| Where there are spares, a small job takes machines under 0.8 of the usual speed last. | Not measured, since simulated machines are equal. |

Together the question took 1.36 simulated seconds in place of 1.54, in single runs, and the leader 0.38 processor seconds in place of 0.49. That model has no tunnel and no slow machine.

## What stands in the way

- **Eight questions share one leader.** There they took 3.4 s, for which it worked 3.0 under a profiler. Its largest function, sealing the steps, has a tenth of that. Each question lists and places its files by itself.
- **Every worker gets the controller's history at every step,** to go on from after a failure. On the real machines the leader sent about 24 kB for each worker and step.
- **A fit takes 38 to 99 steps,** and each is a round through the leader.
