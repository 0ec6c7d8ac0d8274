# Values that every range needs

A change's plan has the digests of all labels that were ever erased, and a rank for every file that was ever added. It went into each range's request, and the leader encoded each apart, on the loop that renews its lease.
For 400,000 riders the digests take 24 MB. See [the bug](bugs/erasures-swelled-every-request.md).

| Option | Outcome |
|---|---|
| Send each range only its own digests | Not possible. They are salted so that they tell nothing, a label's range included. |
| Let nodes read the dataset's notes | Not built. Three holders would send it all: 6 GB for 256 ranges. A new erasure would first have to be saved, and a drop must work on full disks. |
| Share equal fields along the leader's tree | Not built. The leader would still compress up to 32 copies on its loop. |
| **Pack it once in a thread, and let the nodes pass it on** | Chosen. The leader sends one copy, and no node more than four. The requests have its checksum. |

The value lies in the epoch's session, so it needs no sweep, and a lost node ends the epoch as in any other call. A value of up to 1 kB travels in the requests, which spares most small jobs the round trips.

A fit's question goes the same way, since it has the lists of `--unknown` and `--leave-out`. So does the list of files that neighbouring blocks share.
Requests that are made of the same objects are now encoded once. Before, `view.each(nodes, lambda _: Request(...))` encoded a mask once for each node.

**Cost.** By calculation, the last of 8,192 nodes is seven hops away. Each node with a range holds the digests, packed and unpacked, and no estimate counts that.

**What is left.** The digests still grow with the erased riders, and must, since no later add may bring one back.
