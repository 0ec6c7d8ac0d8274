# The new loader among hundreds of nodes

**The question.** What grows with the square of the machines, or passes through one node, when 512 one-core machines add and fit a dataset?

**The method.** The simulator ran with the real readers and numerics, on 1.7 million raw taps of 12,000 stations at rank 2. For each node it counted requests, bytes, writes and first connections.
The taps lay in seven files, so only seven nodes read, and the counts of a shuffle with hundreds of readers are not known. No time on real machines follows from this.

| The most on any node of 512 | Requests | New connections |
|---|---|---|
| Offers of labels | 91 | 3 |
| Copies | 12 | 0 |
| Exchanges | 130 | 0 |
| Excerpts for the search, from blocks that are not alike | 1,084 | **497** |
| The same by way of the mesh | 1,208 | 16 |

A handshake takes [13 ms at both ends together](losses-on-full-links.md#what-the-transport-costs), so by calculation each searcher spent 3 s on them. Excerpts from over 256 blocks now take the mesh, whose connections are open already.
That costs 2.1 MB a node for 1.3, so fewer still go directly. Blocks that are alike give a searcher about 16 sources, and gain nothing. Nor do clusters with zones, where a hop might cross a thin link.
The export calls every node too, but a client that waits for its job opens those connections meanwhile.

The benchmark of control traffic also found that a block without slices failed the search, by a division by zero.

## 1,000 nodes on one machine

On 28 crowded cores they were up in 10.5 s, and an idle node took 11.9 MB at the median and 25.5 at most. The idle leader took 4.9 to 5.2% of a core, for an aim of 5.
In the simulator a third of its time went to listing the usable nodes at each renewal of its lease, which matters only if one is set aside. Without that it took 3.8 to 4.0%, but the machine's load had also fallen from 68 to 11.
