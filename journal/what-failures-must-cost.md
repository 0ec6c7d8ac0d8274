# Which costs of a failure no program could avoid

The promises had gained exceptions after failing runs. For each we asked whether any program could do better. Where one could, the cost is a choice or an open bug, and this says which.

| Exception | Could a program do better? |
|---|---|
| A starved node on another host looks like a paused one. | Not if its whole host is starved: both send nothing, and the paused one must show within 5 s. If only the node is starved, a neighbour on its host could speak for it. That part is [open](bugs/busy-cores-make-stalls-false-or-late.md). |
| A starved leader shows a stall late. | Whoever writes the stall down must get a core first. One turn is the least, and the leader takes two or three, since a heartbeat may lie unread in the first. |
| A tiny job can lose its first 3 s. | Every program loses its work since its last save, and could lose less only by saving more often. Here that would cost every job more than it saves the few that fail: with this and other changes of that day, [jobs a minute rose from 86–117 to 246–293](nodes-that-pay.md#results). No saved version or answer is at stake. |
| On a small cluster, survivors pause after a failure. | They could train on, and once did. But eight blocks on seven nodes halve the pace, and [fits took 1.4 times as long](bugs/a-fit-has-no-end-under-frequent-kills.md#one-replaced-every-10-s). A program that moves slices while it trains on them would need neither. We have none, so this is the quicker of our two ways, and no limit. |
| A takeover needs half a minute if the ledger's hosts run no nodes, and the leader and all five candidates are cut off from them. | The other nodes cannot tell that from an outage of the ledger without calling it. So any program either calls a failing ledger from more nodes or waits. Calling from one node at a time would cost little, so this is a choice too: a test demands that they leave it alone for 25 s. The wait was a minute, and is now just past that. Running one node on a ledger host removes it. |
| A new command needs up to 12 round trips first. | It needs at least six: three to connect to a ledger host and ask who leads, and three to ask that node. The others go to a second member, which guards against one with damaged data. They could be made side by side. This matters only for round trips over 0.4 s, and was not built. |
| On full links a fault showed after up to 5.4 s. | It [showed within 5 s of the first lost packet](bugs/a-fault-on-full-links-shows-late.md) in the one run that was traced, and the job ran until then. Nothing can notice a path that drops large packets before one is sent. |
| Large messages give way to other programs' long queues. | Yes, plain TCP gets its share. It is [an open bug](bugs/large-messages-give-way-to-long-queues.md) that costs only time, and is no longer worded as part of a promise. |
