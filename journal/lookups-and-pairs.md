# Lookups and pairs of columns

**The problem.** To fit by district or by route, an analyst had to write new files. That left the dataset behind, and with it its keys and erasures.

| Option | Why or why not |
|---|---|
| Store the new column in the dataset | Every table would rewrite 3 billion rows, and only an operator may change a dataset. |
| Merge labels after the blocks are built | A block would first hold the finer tensor, and filters come too late there. |
| Virtual columns in every reader of tiles | All readers of a file's sections would have to know of them, and a pair has no list until its rows are read. |
| **Files: a table that adds the columns. Datasets: map the column's list of labels, as for a part of a time** | A lookup costs a dataset nothing for each row, and keeps the quick opening and the counting of cells. |

A pair has no list in the tiles, so it takes the slower way, as batches through the shuffle. So does a lookup by the column that places the dataset's rows.

**A label that the table lacks.** A file's list of labels also has those of rows that the job leaves out. So a dataset looks at rows only if some listed label is lacking, and refuses only a wanted one. In files, any row that is read is refused.

**Riders.** A result keeps its table, so that `verify` and warm starts read alike. A table of cards would so put riders where no erasure reaches, and is refused. `changes --by district` leaves withheld stations out, or a district less its shown stations would give them away.

**Not built.** `anomalies` and `expected` cannot regroup a result's stations. They need a fit by district.
