# On hundreds of machines, what a wide tensor's search found killed its three holders

Status: fixed, rehearsed with as many owners, and [run once at full size](../where-the-time-goes.md).

**Found** at 459a542b on 496 one-core machines of 4 GB, with [a tensor of Amazon's shape](../touched-rows.md) in 489 blocks, at rank 32. Three nodes grew to 3.4 GB and were killed, which failed the job. No other passed 1.44 GB.

**The role** is inferred from each machine's traffic, since no heap was recorded. As the search ended, those three each received 30 MB or more and wrote to their disks. That is the size of the winning model: two modes of 131,072 held rows.
Later each spent 10 s or so mostly in the kernel, and then sent 50 to 90 MB/s until it died.

**Cause.** Every owner of a shared shard fetches that whole file, and all began at once. `Store.get` reads a copy for each request, which lives until its reply has been sent.
Measured alone, 11 replies of 30 MB hold 330 MB, and 35 hold 1,050 MB. A holder has about 11 requests among 32 nodes. Among 489 it has 163, which would be 4.9 GB.

**Wrong guess.** A searcher, with its samples and all the labels. Its load does not grow with the nodes.

| Option | |
|---|---|
| The coordinator starts a wide tensor's owners in turns, which fetch 1 GiB together | The first remedy. It bounded a holder's memory, but they still had to send 15 GB, for about a minute. |
| Requests for one file share a copy | It would cover every file, but changes every read and when damage is noticed, and saves no time. Not built. |
| **One owner in 24 fetches the file, and gives the others the rows that match their labels** | Chosen. The holders send 21 copies in place of 490. It also serves a warm start's first file, which has every label. |

**Test.** `test_one_owner_of_a_wide_tensor_fetches_what_was_found_for_the_others`, in the simulator. It replaces the test of the turns.

**The rehearsal** is `benchmarks/many_owners.py`: 512 nodes on one computer of 32 cores, which take themselves for 64 machines. The tensor has a 32nd of Amazon's labels and rows, in 504 blocks, which 256 of the nodes held. There are 466 owners. One run of each:

| | c34cfd08 | With the fix, and [sums by machine](../three-steps-a-week.md) |
|---|---|---|
| Fit, and exchanges | 0.29205, 6 | 0.29206, 6 |
| Seconds | 92 | 77 |
| Files fetched between machines, and from the busiest holder | 5,427 and 2,779 MB | 235 and 157 MB |
| Shared rows between machines | 25.0 GB | 11.1 GB |
| The median node's peak | 114 MB | 127 MB |
| The second and third largest | 783 and 676 MB | 507 and 501 MB |

The largest peak was 975 MB in both. We take it for the leader's, whose orders name every owner for every block, and so do not grow with the modes. That was not confirmed. The searchers take 500 MB, since their samples are as large as at full size.
Times 32, a machine sends about 0.9 GB in each exchange, which is 3 s at 300 MB/s.

**What remains.** A fixed mode's owners still read all of its rows. The closing step and the last refit's step each move the shared rows once more.
