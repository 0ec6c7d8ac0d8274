# A shuffle reads ahead, and goes around a late relay

On [499 machines](raw-taps-on-499-machines.md), the median node ended its shuffle after 11 s and the last after 18, though reading needs 1.1 s. A node had two bundles in flight, and each was answered only when every block had it. So one slow relay stopped the reading of its whole column. Listing took 3 to 5 s, much of it on the leader.

**None of this has run on separate machines.** The figures are from the simulator and from single functions.

## Reading ahead

Between machines, a bundle is answered as soon as it is read, while a node's unsent chunks take under 5% of its memory. The node's last request waits for all of them. The blocks' receipts still decide what counts, so a failure needs nothing new.

Of files that others can read too, a node reads ahead only up to its even share. Otherwise one with a thin link would take bundles that it cannot send. More bundles in flight would have been simpler, but would hand all work out at the start.

## Going around

| Option | Outcome |
|---|---|
| Send again whenever an answer is late | A late destination makes its relay's answer late too, and would get every chunk twice. |
| Time the relay's own parcel | It is a small part of the bytes, so it arrives early even on a slow relay. |
| **Ask the relay how many destinations still wait** | Chosen |

A relay is late when three quarters of the others have answered, and half as long again has passed, or at least 0.5 s. A larger message gets more time. If most of its parcels have not got past it, or it does not say, the sender gives that call up. It sends them by the mesh's other corners, and shuns that relay for the rest of the shuffle.

One reader of 16 simulated machines had four bundles. Each hop took 0.2 s, and the late one 3 s more.

| Seconds of the shuffle | Before | Reading ahead | Going around | Both |
|---|---|---|---|---|
| Nobody is late | 0.87 | 0.44 | 0.87 | 0.44 |
| A relay is | 6.87 | 3.43 | 1.79 | 1.36 |
| A destination is | 6.87 | 3.43 | 6.86 | 3.43 |

The simulator has no busy cores. On real machines the median node is bound by its core, so only the wait for the last ones can go.

## Listing

The plan was to merge schemas in the tree. But merging 2,744 takes only 0.2 s, and the evidence in them differs from file to file, so little could be dropped on the way. These cost more:

| Cause | Remedy | Gain |
|---|---|---|
| To find a file's readers, the leader went through all nodes. A job does that for every file in four or five steps. | An index by machine | 0.01 s a step for 0.11, with 499 nodes and 2,744 files |
| In a shared folder, every machine fingerprinted every file and sent the whole list. | From nine machines on, each opens a share. All send a hash of the names, inodes, sizes and times. If any differs, all list everything as before. | Each file is opened once, and not 499 times |
| The merge compared each file's spellings with the others' | It first looks whether any meaning has two labels | 0.14 s for 0.20 |

## A check that began anew

The check for repeats can read the whole input again, and it lost its samples with each epoch. So frequent failures could hold a load for ever. The simulator showed that as soon as its jobs ran the check. The coordinator now keeps the samples, and asks for them in calls of about 0.25 s.
