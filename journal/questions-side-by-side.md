# Questions without riders, side by side

## The problem

[On 70 machines](the-refresh-on-separate-machines.md) a fit of station × hour × fare took 12.6 s, as it had when every tap was shuffled. Eight at once took 28 to 60 s. There were two causes.

- **A node's table is dense, and its rows are few.** Two weeks have 36 million cells, and a node has under 3 million rows. Each node still sent all of its cells, and every inner node of 43 trees added whole tables. [I had rejected sparse lists](counting-cells-where-they-lie.md) by one machine's figures, where a node has 94 million rows.
- **The job was large by its rows,** so it opened every node, and the next question waited for it. Its search and training need a few dozen nodes.

## Options

| Option | Outcome |
|---|---|
| Sparse cells straight to the blocks' nodes | Not built. On 512 machines each such node would shake hands with 511 others, at 3 ms each, and receive about 70 MB. |
| Read the packed columns from afar, on the nodes that fit | Not built. That is 3 bytes for each of 1.35 billion rows, into 40 nodes. |
| One tree for the whole table | Not built. Its upper nodes would each receive several tables of 70 MB. |
| **Sparse cells along the mesh** | Chosen. A row of the mesh adds up a block's cells in the column of that block's node, so both hops use open connections. |
| Counters as members of the job's epoch | Not built. Every question would open, prepare and sweep all nodes, and end its epoch when any of them failed. |
| **Counters outside the epoch** | Chosen. A table is held by a timer, as a query's rows are. The coordinator watches those nodes only until the blocks are open. |

A step is two bytes: how many cells to move on, and what to add. A varint would save about 1 MB a node, and cost a branch for each cell. A table stays dense unless steps halve its size.
The longest axis now comes first, since a block's stations were runs of nine bytes. The survey comes from the counted labels, so no node of the job needs a file.

The record does not know the number of labels. So a job's share assumes 16 million cells, and a job that finds over twice as many takes its share again and counts again. Counting before the share is taken would need the list of files, which only an epoch can fix.

**A large job no longer leaves room for small jobs that have ended.** That rule gave a cold fit half of 70 machines. [Its own measurements](jobs-side-by-side.md#where-the-time-went) had found the lull a small part, and nodes now do small jobs' work first.

## Measured

48 nodes shared four cores, with 85 million taps of two weeks, which is two thirds of a node's load on 512 machines. These are single runs, and four times the seconds are processor seconds.

| Seconds | Before | After |
|---|---|---|
| Counting | 2.5, on 48 nodes | 1.5, on 31 |
| Gathering the cells and building the drafts | 8.4 | 2.4, of which 1.7 are gathering |
| The whole load | 11.9 | 4.4 to 5.2 |

No function now takes over 5% of the load, and the interpreter takes a third.

**What went wrong.** A counter that was cut off from the others, but not from the leader, failed three epochs in a row, and the job fell back to a shuffle. Nodes that others report as unreachable now count nothing.

## Fewer blocks

On 499 machines, before these changes, a question took 13.4 s: 3.3 to gather, 2.6 to search and 3.3 to train. A step took 95 ms, of which a block computed for 9. So at rank 8 a further node cost about as much as 45,000 rows, and the rule assumed 10,000.
A dataset's row now counts in proportion to the rank, down to a quarter, which gives that question 22 blocks in place of 43. **This follows from that one trace, and was not timed on separate machines.**
