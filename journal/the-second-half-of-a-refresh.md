# From open blocks to the command's end

**The problem.** At `657ee745` a refresh of 2.2 billion taps on 32 vCPUs of an EPYC without AVX-512 spent 7.4 to 8.2 s after its blocks were built or outside its phases. The aim was 3.5. On 499 machines the export through one client took 8.3 to 11.9 s.

## The passes of a warm fit

A node has 66 million nonzeros and 850,000 cards. Times are the median node's. Limits are what the kernel alone takes on a vCPU whose neighbours are idle.

| Visit | Part of the nonzeros | What for | Seconds | Limit |
|---|---|---|---|---|
| The warm check | 1/130 | Whether to search | 0.22 | 0.02 |
| Three or four progress estimates | 1/32 each | Rest | 0.05 each | 0.03 |
| The anchor's sample | 1/14 | Later estimated passes | 0.14 | None: it is part of the pass |
| The counting pass | All | The new shared rows | 1.4 to 1.5 | 1.05 |
| One or two estimated passes | 1/14 each | Rest | 0.15 each | 0.08 |
| The last refit, which also scores | All | The promised private rows, and an exact loss | 0.9 to 1.0 | 0.6 |

**Neither whole pass can go.** Without the first, the shared rows would be last week's. The second must read every nonzero for the exact loss, and the rows are promised to be fitted to the final shared ones.

**Rest cannot be proved much more cheaply.** The first pass gains 1.9 times what rest allows, on a tensor with as many cards a station. We guessed that most of that is not the center's own progress:

| Taken out | The first pass's gain, in limits | An estimated pass's |
|---|---|---|
| Nothing | 1.89 | 0.89 |
| Nine tenths of the warm start's smoothing | 1.76 | 0.88 |
| The estimated cards' own settling, by fitting them six times | 1.41 | 0.84 |
| Both | 1.28 | 0.83 |

So it is real, and a second step is needed. The gain that a pass could compute for free is the whole tensor's, while the groups' pace was as near to its limit. The rule is unchanged.

## What each change gains

| Change | Gain by itself |
|---|---|
| The export begins from a preview, beside the save | Save and export together 1.0 s in two refreshes on 32 vCPUs, against 1.4 in the best earlier run. On 499 machines it can begin 1.1 s sooner (from the trace). |
| One buffer of private rows, in place of three | A copy took 0.09 s there, and 0.65 in the first refresh, whose pages the host had yet to provide |
| The anchor's sample is counted once | 0.11 s (computed) |
| The center is served beside the warm check | Serving took 0.35 to 0.75 s on 32 vCPUs, most of it computing, and 0.45 on 499 machines, most of it waiting |
| The kernel packs its tables once for each replica | 3% of the counting pass, by `perf` |
| The last refit leaves its whole score | 0.03 s for 510,000 cards |
| The predictive fit is measured beside the save | A round of 0.19 s on 499 machines (from the trace) |
| Large parts leave the page cache | Not reproduced here. The client of 499 machines spent 15 s of its threads in writing 1.85 GB to fresh pages. |
| [Cut passes](the-slowest-machines.md) | 11 to 32% of training, in virtual time |
| The benchmark keeps last week's job, as the documented schedule does | It had deleted the job, so no earlier figure used last week's private rows. They take the counting pass from 23.7 to about 20.5 ns a nonzero. |

The part of a result that is prepared during training was also made again whenever the job's record named another copy of a block or a dictionary. It now goes by their contents.

## Together

**The aim is missed.** These are `benchmarks/refresh.py` on 32 vCPUs of an EPYC, on different VMs and not in turns. The later commit also has others' changes to the add and the opening.

| Seconds | Search | Train | Save | Export | Sum |
|---|---|---|---|---|---|
| `657ee745`, one refresh | 0.49 | 4.72 | 0.57 | 1.80 | 7.6 |
| `34150f00`, four in a row | 0.71 | 4.25 | 0.71 | 0.43 | 6.1 |
| | 0.47 | 4.07 | 2.07 | 0.00 | 6.6 |
| | 0.50 | 3.83 | 0.69 | 1.08 | 6.1 |
| | 0.64 | 3.92 | 0.70 | 0.35 | 5.6 |

In the third, a node computed for 3.1 s of training, of which 2.7 were the two whole passes, and waited for 0.6. Its rendering took 0.6 s of a processor and 1.5 of the clock. The search is no shorter, since it now reads last week's private rows, which costs nearly what they save the counting pass.

## The command

`status` imported 519 of our modules, and a refresh 545 before it submitted. Few edges caused that: a record named two small classes that lay beside the solvers, and a helper for messages lay in the coordinator's view. A greedy search of the import graph found them.

| `status` on a busy Xeon, as a part of `657ee745`'s time in turns | |
|---|---|
| Those edges cut, and the export imported once the job is submitted: 318 modules. Rare collections and one BLAS thread, as a fit had. | 0.76 |
| And a connection that only looks: 163 modules | 0.57 |
| And Arrow's functions on first use | 0.46 |

What is left is NumPy, Arrow and asyncio, which the records need. A resident process that forks for each command would take about 0.1 s. It was not built, since it would outlive the command with the user's keys.

## What did not pay

| Tried | Result |
|---|---|
| Sixteen ways to prefetch or to tune for Zen 3, each with and without huge pages, in 32 processes on the EPYC | 20 to 28 ns a nonzero by the minute in which they ran, and 18.6 to 24 at their best, against 19.8. No way stood out. Alone on the machine a pass takes 15.9. |
| Cards in the order of their two largest components | 19.0 against 19.8, before the cost of ordering them |
| Rounding the exported values to 15, 12 or 7 bits | A card's floats take 13.9, 13.0 and 9.6 bytes for 16.8, beside 8.9 of label. Too little for an export that is no longer the saved version. |
| Direct writes for the client | A third of the system time, and 1.5 times the clock |

## What stands in the way

- **One client's link.** It took 290 MB/s while 1.4 of its four cores were idle and nothing was written. So 68 million cards need 6.3 s, whatever the nodes do. A card's 25.6 bytes are within about 8% of their entropy. Its label could travel before the fit ends, but only if rows were ordered by last week's zeros, which makes the floats larger. That would gain at most 2 s, and is not built. Shared storage avoids it all.
- **Uneven vCPUs.** The slowest node ends the two whole passes 0.5 and 0.15 s after the median one. Only handing slices over in shared memory would mend that.
- **The disk.** A refresh writes 1.6 GB at its end, behind the add's 3.4. In three of five refreshes the save then took 1.6 to 3.5 s for 0.65.
