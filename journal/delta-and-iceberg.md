# Delta and Iceberg tables are copied by the client

## The problem

Their folders keep deleted and replaced rows, so they were refused, and users had to export them by hand.

## The options

| Option | Outcome |
|---|---|
| Ask the library for the current files, and have the nodes read those | No copy. But the readers would need deletion vectors, position deletes, renamed columns and partition values that are only in the log, and each one missed is a wrong answer. Not built. |
| Have each node use the library | 140 MB more on every machine, and pieces that the readers cannot fingerprint. Not built. |
| The client streams the library's scan into plain Parquet | Chosen. Every command gets it from the path that frames take. |

One raw week of 17 million rows at rank 8, in single runs on two busy cores:

| Input | Seconds | The largest process |
|---|---|---|
| Plain Parquet | 8.7 | 0.5 GB |
| Delta | 21.3 | 0.5 GB |
| Iceberg | 17.6 | 1.1 GB |

The copy takes about half a second for a million rows, on one machine. By extrapolation that is 45 minutes for the main job's 5.4 billion, so this is a convenience and not the fast path. The first option would be the next step, for snapshots that have none of those features.

Lazy frames use the same writer. `inspect` of that week from Polars took 1.1 GB, and 2.8 GB when collected first.

## What is refused

- **An Iceberg folder without a version hint.** The newest metadata file is usually current, but a writer that died before its catalog's commit leaves the same bytes. The refusal gives that file's name, and a catalog's name works every week.
- **`--key`.** A scan has no order, and compaction loses that of the commits, so the winner would be arbitrary.
- **`dataset add`.** Each night's copy has new names, so all rows would be added again.

## Not tested

Both libraries delete by rewriting files. A test writes a Delta deletion vector from the protocol's description. Iceberg's position deletes, and catalogs other than SQL, are left to PyIceberg untested.
