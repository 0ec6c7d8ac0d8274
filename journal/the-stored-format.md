# One new format for datasets, in two steps

The second step came out otherwise: tiles kept their own labels, and nothing had to migrate. [Opening a window](opening-a-window.md) says why, and what numbered cards would still gain.

**The problem.** Two remedies change what a dataset stores: [empty cells](empty-cells.md) and [a declared order with hashes of lost rows](the-order-of-a-datasets-files.md). A quicker refresh will change the tiles again, since it numbers each card once and stores the kernel's keys. Users should migrate once, and neither step should undo the other.

**The rule.** Whatever is not a row's cells lies beside the tiles, addressed by week and by range of card hashes. Only the tiles' inner layout is then left to change, under the same new numbers: 5 for records and files, and 3 for tiles.

| What | Now | With numbered cards (designed, not built) |
|---|---|---|
| A card | A label in each tile's own dictionary | A number in its bucket's dictionary, which belongs to the dataset and only grows until a drop compacts it. A tile has a run length for each number. |
| Station, fare and hour | Bit-packed columns, with each tile's dictionaries | One 32-bit key a row, from the dataset's dictionaries, or 64 bits where they do not fit. Seconds lie apart. |
| An empty cell | A reserved label, and a bit in the column `void` | The label is one more number of the dictionary. The bits become a sparse list. |
| A row without a date | Small files that every fit reads | The same |
| A row's key, file and `--order` value | Columns of the tile, which only adds read | The same, in parts that a fit does not map |
| A file's place in the order | The notes | The same |
| Rows that lost to a correction | Hashes of the decoded cells, in a file for each week and range | The same, since they hold no tile's codes |
| Filters, lists and outages | [A file of the dataset](labels-in-files.md) | The same |
| An erasure | Rewrites tiles, lost rows and lists | Also blanks the card's entry in its dictionary, and its kept row |

| Option | |
|---|---|
| Build the numbered tiles first, and the remedies on them | The losses would stay open until the speed work had ended. |
| Put places and hashes into the tiles | They would be migrated twice, and every fit would read past them. |
| **Keep them beside the tiles** | An add in which no row loses reads and writes nothing more. |

Tiles of formats 1 and 2 are read as they are today. Once cards are numbered, they are to be rewritten once, so that one reader is left.
