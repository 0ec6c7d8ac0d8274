# `verify` used eight machines of 496, and began again from nothing

Status: fixed. What ended the first try is not known.

**Found** on 496 machines, of which six were dead, with a result of 68 million cards. It reached 32% in about 75 s, and began again from 1%.

## Why it was slow

The client held one of eight places for each range, to bound its memory. It kept the place until the node had answered, so eight machines worked however many there were. A node takes about 300 ns a row, and 5.44 billion rows on eight cores are 200 s. That fits 32% in 75 s. **Our wrong guess** had been the client's link, which would have been next: it sent 175 bytes a card, or 12 GB.

| Option | Outcome |
|---|---|
| More places | Not built. The client would hold 12 GB, or a bound would again idle most machines. |
| Nodes read the job's own shards | Not built. The exported files would go unchecked. |
| Rows without their zeros | Not built. The client would still decode every row, and with the fit's own packing. |
| **Two requests.** A node keeps the first, with the factor's rows, and the second has it summed. | Chosen. A place is held only while bytes are sent. |
| **Row groups as they are stored,** with their file's footer | Chosen. Nodes decode them with Arrow. If one cannot, the client does, and so names a damaged file. |
| **Ranges of equal rows,** not of equal numbers of groups | Chosen. A shard of 138,000 cards has groups of 131,072 and 7,000. Each was a range, and each range gets the 1.6 MB of the other factors. |

Planning also went through all nodes for each file of each range, in one turn of the client's loop. It now looks up the holders.

These are of 20 nodes on four cores, with 170 million taps of 3.2 million cards. The client was made to send the factor. Each ran twice, and all four losses were equal to the last digit.

| | `db07b823` | After |
|---|---|---|
| Nodes that sum at once | 8 | 20 |
| Megabytes that the client sends | 567 | 157, of which 81 are the factor |
| The client's processor seconds | 2.1, 2.2 | 0.7, 0.8 |
| Seconds, bound by the four cores | 13.5, 13.9 | 13.7, 16.5 |

At full size that is 2.6 GB through the client, and 3.5 s for a range. So we expect about 30 s, which is an extrapolation.

## Why it began again

A query's call is made once, and any failure ends the try, which kept nothing. So does one look at the nodes that lacks a holder. If the leader is 2 s late with that list, the client probes every node itself, and allows each 1.5 s.

Tries at the same files, or the same version of a dataset, now share their finished ranges. A failure costs the ranges under way, a pause of 3 s, and finding the files again. A try that finishes a further range begins the count of four failures anew. Progress in an older version does not count twice, so a dataset that keeps changing still ends the command.

**Tests.** `tests/simulation/test_verified_ranges.py`, whose last test also passed 200 seeds, and `tests/cli/test_verify_a_dataset.py`.

**Left.** A factor whose row groups are not ranges of hashes, as a fit of files has it, or a loss other than `poisson`, is still held whole by the client and sent as rows.
