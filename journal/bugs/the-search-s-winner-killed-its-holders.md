# On hundreds of machines, what a wide tensor's search found killed its three holders

Status: mended, but not tried at full size. The fetch is still slow.

**Found** at 459a542b on 496 one-core machines of 4 GB, with [a tensor of Amazon's shape](../touched-rows.md) in 489 blocks, at rank 32. Three nodes grew to 3.4 GB and were killed, which failed the job. No other passed 1.44 GB.

**The role** is inferred from each machine's traffic, since no heap was recorded. As the search ended, those three each received 30 MB or more and wrote to their disks. That is the size of the winning model: two modes of 131,072 held rows.
Later each spent 10 s or so mostly in the kernel, and then sent 50 to 90 MB/s until it died.

**Cause.** Every owner of a shared shard fetches that whole file, and all began at once. `Store.get` reads a copy for each request, which lives until its reply has been sent.
Measured alone, 11 replies of 30 MB hold 330 MB, and 35 hold 1,050 MB. A holder has about 11 requests among 32 nodes. Among 489 it has 163, which would be 4.9 GB.

**Wrong guess.** A searcher, with its samples and all the labels. Its load does not grow with the nodes.

| Option | |
|---|---|
| The coordinator starts a wide tensor's owners in turns, which fetch 1 GiB together | Chosen. Here that is about 35 owners, so 32 nodes work as before. It bounds a holder even if the others are lost. |
| Requests for one file share a copy | It would cover every file, but changes every read and when damage is noticed. Not built. |
| An owner gets only its own rows, or the file goes down the tree | It would also save the time below. Not built. |

**Test.** `test_the_owners_of_a_wide_tensor_fetch_what_was_found_in_turns`, in the simulator. Without the fix, four owners of four fetched at once.

**What remains,** by calculation. The holders still send 15 GB, which takes about a minute at 90 MB/s each. A narrow tensor's first rows are smaller, and are still fetched by all at once. Training has never begun at this size, so it may have faults of its own.
