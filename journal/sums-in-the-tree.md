# Sums in the tree

## The problem

[The tree](one-tree.md) bundled calls, but added nothing up. At 3c045e6 the busiest node handled 1.1 MB in a simulated fit on 32 one-core machines, and 21 MB on 128 machines of 16.
512 machines of 16 did not fit in 28 GB. Counting the bytes by kind of request showed that our explanation, the blocks' reports, was a tenth of it.

| At 128 × 16 | MB | Why |
|---|---|---|
| `Work`, `RunTrial` and the other calls | 16 | A nearly equal request, and a path, for each node |
| The answers to `Ready` | 3.3 | Every block's sequence number, to every worker, at every step |
| The reports | 1.9 | The benchmark's were empty. Real ones are about 700 bytes each, and then they are most of it. |

The benchmark now has reports, rules and a quorum like the real ones, and the weekly fit's grid and samples. That doubles its first row, to 2.1 MB, since at 32 blocks a gauge has
more groups. So its figures cannot be compared with the older ones, and the ratio gains from it: with empty reports the first row is 0.9 MB. [The figures](earlier-figures.md#control-traffic) are of the new one.

## The options

| Option | Its own gain, or why not |
|---|---|
| Pack a subtree's calls and replies with zstd, the snapshot too, and add up scores and norms | Built. 32 × 16 went from 7.9 to 2.3 MB, with empty reports. The four were not measured apart. The leader also runs a task for each group, where it ran one for each node. Packing costs about 60 µs a message. |
| Add up the reports (`Tally`), and send a batch as soon as its group is complete | Built. At 512 × 16 the leader went from 44.4 to 4.9 MB. |
| Pack the addresses in `Prepare` | Built. The last hop is a plain call, so a group's speaker had become the busiest, with 10.1 MB. The busiest is now the leader, with 4.5. |
| One request for all, from which each node works out its part | Not built. Every node would need the whole placement, so the bytes only move down a level. |
| Inner nodes remember the epoch's subtree, so that no paths travel | Not built. A packed path is a few bytes, and state in inner nodes needs its own recovery. |
| Let a worker apply its private rows' step with no word from the coordinator | Not built. A pin has to be ordered with it. One number for each block does that. |

What still grows at the leader is each block's place, checksums, sequence number and size: about 0.5 kB a node in a fit, from 128 × 16 to 512 × 16. Its work on them grows too, and so does the job's record.
`Prepare` gives every node every block's address, which a shuffle from all to all needs. That is 2 MB a node at 8,192, and most of the simulator's 22 GB.
The other quadratic part was the whole tree and mesh on every node. They now travel packed, and a node keeps its neighbours.

**Reports.** The controller kept each block's latest gauge, so a sum could not replace it. Gauges now travel as changes, and a late block's first gauge apart from them.
Medians do not add up, so above 32 nodes they are medians of the groups' medians. Means would add up, but one odd block would move the pull. We did not compare fits under the two medians.

A batch used to wait its full 10 ms unless it held the whole group, so the last block of a step always paid that. It now goes when no block of the group is missing. That allows a
longer wait otherwise, 5% of the period, for fewer batches. With a straggler in the group, the quorum is seen that much later at each level.

## Idle

| Change | Its own gain |
|---|---|
| The parent calls for heartbeats | A leaf woke 6.9 times a second, and now 2.7. 200 nodes went from 0.28 to 0.17 cores. A child misses its parent up to 0.125 s later. |
| The leader treats a group without news as one node | For 2,048 nodes its bookkeeping alone, in a loop, went from 6 to 11 ms a second to 0.1. No gain showed in a real leader at 300 or 1,000 nodes (2.2 and 3.5% of a core, against 2.3 and 3.1), where the calls themselves are the cost. 2,048 real nodes were not measured again. |
| Fewer heartbeats while no job runs | Not built. It could halve the rest, but is a second mode, which ends just when a job's start loads the cluster. |

1,000 idle nodes use 1.1 cores, against 1.9 at 3c045e6 and 0.8 at 56597c8 (one run each, on a busy host). 56597c8 is still the cheapest, since each of its nodes woke less often in a large cluster; its leader paid instead. Calling from above let the child's own connection upward fall idle,
so that news would first have needed a handshake. A test caught that, and each round of greetings now includes a heartbeat.

## One limit

The mesh had rows from 49 workers, the tree levels from 33, and groups a third limit. All now follow `WIDEST`, and the tests lower that alone. At 512 machines nothing moved. 33 to 48 workers
now pay a second hop, which we did not time. Rows at every size would remove the limit, but double the bytes on one 32-core machine.

## What was not worth doing

| Guess | Measured |
|---|---|
| The codec is slow | 6 µs to encode a part of an exchange, and 10 to decode it. A call costs 70 to 160 µs at both ends together. |
| The transport is the 0.2 s of an exchange | Among 36 nodes an exchange costs each 7 ms of its core, without TLS. TLS adds about 7 ms for the 9 MB of an exchange among 512 (extrapolated). The rest is links, hops and [the slowest machine](twenty-seconds.md). |
| TLS | 0.77 ms a megabyte to encrypt, and 0.98 to decrypt, where the cipher alone takes 0.48. Reading only whole records made the latter 0.78, and stays. Whole buffers would give 0.65 and 0.73, and [cost memory](transport.md). The `cryptography` package's cipher takes 0.12, but would need a record layer of our own. |

A cold fit waits for everyone 12 times outside its steps: `Open`, `ListInputs`, `Describe`, `Prepare`, `Shuffle`, `CountLabels`, `Build`, `MeasureBaseline` with `Confirm`, `Serve`, and then
the last save with its score, `CrossValidate` (a few blocks) and `Confirm`. It waits for the ledger five times, and once more for each further generation: the epoch, the inputs, the layout, the search's end and the
last version. None was removed. Each call needs the answers before it, but for the last `Confirm`, which keeps a restarted node's copies out of a version. Each write is what a recovery starts from.
