# A dataset with few files

A dataset had a file for each node and week, and its record names them all. On 512 machines of 16 cores that is 426,000 files a year before any late row, where a ledger value holds about 200,000. See [the bug](bugs/a-dataset-outgrew-its-ledger-value.md).

| Option | Outcome |
|---|---|
| A list for each week, in the ledger or on the nodes | Not built. The value would be small, but the leader lists, repairs, balances and locates every file, and [100,000 already silence it for over a second](keeping-datasets.md#100000-files). It also needs a second commit protocol, and a migration. |
| A denser record | Not built. A file's two checksums are 16 of its 52 bytes, so it gains a factor of three at most. |
| **Fewer, larger files** | Chosen. No format changes, so stored datasets open as they are. |

Four rules were needed:

- A change has at most 256 ranges, and no more than give each 5,000 rows of an average week.
- A file ends at 24 MB, or in a dataset of over 13 billion rows at up to 128 MB, and a twentieth of a node's memory.
- Unfinished files are spilled. We had overlooked that an erasure, or a first add of a year, writes 52 weeks at once, and ended them all whenever they filled 256 MB together. That makes files of 5 MB on a cluster of any size.
- An add merges the narrow files that format 3 wrote on large clusters, about four weeks at a time.

`tests/simulation/test_a_year_at_full_size.py` applies the real rules to 364 nights of 430 million rows of 12 bytes, with late rows for ten days, a list of superseded rows for every file, and 2 GB a node. No rows exist in it, and no nodes run.

| | |
|---|---|
| Files of tiles after the year | 60,672, each with a list |
| The record of the largest dataset that takes an add | 5.8 MB |
| The same after an erasure that rewrites every file | 9.2 MB |
| A fit's list of all its files | 9.0 MB |
| What the leader sends to write an add, with 400,000 erased riders | 54 MB |
| What it sends to open every day on 8,192 nodes | 24 MB |

**What failed.** A fit now has more blocks than the files have ranges, so it reads most parts from other nodes. With 2,560 sparse weeks, each of 64 nodes began all its reads at once, and the leader stood still for up to 81 s.
Files are now opened 16 at a time, and one of up to 16 kB is fetched whole.

**Cost.** None of this was measured on a large cluster.

- On more than 256 nodes, all still read an add's input, but only 256 match and write. On 8,192 that step has a 32nd of the cores.
- There a fit reads most tiles over the network, at about 6 bytes a row, and the balancing moves most new files once.
- A change of many weeks needs scratch space of up to a file for each week and range. Without it, files end early as before.

**What is left.** A limit remains, of about 110,000 files: by calculation 17 months of that feed. An add beyond it is refused before it reads.
One add of thousands of new weeks can still outgrow the record, and learns that only at its commit. A dataset of format 3 with over 120,000 files can be fitted only in part until adds have merged it.
The test counts the steps of placing, opening and writing, and not those of the commit, the listing or the upkeep.

## Cases that the manual leaves out

- A dataset holds about 110,000 stored files, which by calculation is 17 months of 3 billion taps a week. The files with the hashes of [corrected rows](../docs/datasets.md#corrections) count too, so a feed with corrections reaches the limit sooner. Beyond that an add is refused before it reads, until you drop old weeks.
