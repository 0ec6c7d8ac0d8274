# Counting cells where the rows lie

**The problem.** A fit of station × hour × date has 16 million cells, and took 41 s on 32 cores, because all 3 billion taps were unpacked into batches and shuffled by station first. A dataset is cut by its cards, so no block of such a fit can be opened where it lies.

**The limit.** Only two packed columns need to be read, about 3 bytes a row. A row then costs two look-ups and one increment in a table that a week keeps at 2 MB. That is about 2 ns, or 0.2 s for 3 billion rows on 32 cores.

## Options

| Option | Why not, or what it gave |
|---|---|
| A combiner in the shuffle, for each piece | A piece has 2 million rows for 2 million cells a week, so it would hardly shrink. Not built. |
| Sparse lists of cells from each node | A node's 94 million rows fill most of the cells, and a list takes five bytes for each where a table takes one or two. Not built. |
| A dense table on each node, added up for each block in a tree of its own | Chosen |

Each node counts whole files that it holds. A cell keeps one byte, and carries go to a list. The table is by hour, and not by the fit's own labels, so the result's sums by day and hour follow from it. Each block then asks eight nodes for its cells, which ask eight more. The trees are rotated, so that every node sends its table once and receives about as much.

The block is built by the ordinary builder from one row a cell. So it is the block that the rows would give, and a lost one is made again with the same hash.

The rows are still shuffled where they have values, where a second column of times is a mode, where a node's table would have over 32 cells a row or take too much memory, and after three failures, since only a shuffle keeps its progress.

## Measured

On four nodes with 85 million rows each, on a crowded host, in processor seconds a node:

| Step | Counting | Adding up and building 12.8 million cells |
|---|---|---|
| As first built | 1.56 | 0.55 |
| With the cards' labels unpacked in C | 1.04 | 0.42 |
| Without unpacking them at all | 0.88 | 0.52 |

Counting includes reading the files and the survey beside it. The loop alone takes 3 ns a row. I had taken the loop for the cost, but half of it was the cards' labels, which such a count never looks at. The load is now shorter than the search, which takes 6 processor seconds on each of four nodes.
