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

## What each file holds

| What | Format and number |
|---|---|
| A ledger value | The byte 5, then zlib over MessagePack, up to 10 MB. It has [no labels](../docs/security.md#labels): each list in its options is the word `filed`. |
| A job's `lists` and `quotes`, and a dataset's `lists` | Packed like a shard, with 16 random bytes. `lists` has the filters, the lists and the outages, and `quotes` has messages that may quote the input. |
| A shard, dictionary, block or part of a job's sums; a dataset's notes and cancelled rows | `ECPF`, 5, then zstd. A long array that rises evenly is stored as three numbers, and whole floats as integers. Its XXH3 checksum is in the ledger. The notes keep each input file's place in the order, and the path at which it was last seen. In those of a dataset without a key and without dates, each file has a sketch: 24 bits for each of a few hundred rows. |
| A dataset's folder `erasures` | A receipt with the hashes of the erased labels, without their salt, packed as the notes are, or an empty stub in its place. A [restore](../docs/backup.md#erasures-after-the-backup) may add the empty file `meant`, which the cluster removes. |
| The hashes of a dataset's lost rows | As a shard, with one file for a week and a range of card hashes. A row has 32 bits of its card's hash, its day, a salted hash of its cells in 64 bits, and 64 bits of the erasure digests for each of its labels. |
| A dataset's tiles | `ECPT`, 3, then each tile's labels and long keys under zstd and its bit-packed columns, then the file's sums by day, hour and label if those are small, and a MessagePack index. Where it takes less room, labels are bit-packed too, with 4 bits a letter. An empty cell holds a reserved label, which is the empty text or −2^63, and has a bit in its row's column `void`. Format 2 has no such cells, and format 1 also has one list of a file's long keys. Both are still read. The index has each part's XXH3 checksum, and the ledger has the index's. |
| The cluster file, and a ledger host's `standing.json` | `format` 2 |
| `disk.json`, the records in `cluster.disks/`, and a single ledger host's `keys.json` | `format` 1 |

Earlier numbers are read and later ones are refused, also for results. A new leader rewrites jobs of earlier formats, so that an earlier release's client cannot change them. It also moves the labels of their records, and of datasets' records, into files. That needs two machines with room, and a job that has labels waits for it. A dataset keeps its version.
