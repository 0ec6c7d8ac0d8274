# Stored tiles

## The problem

Seven of a window's eight weeks are unchanged, and every fit read and shuffled them again: 44 of 62 s at full size. [Keeping datasets](keeping-datasets.md) has the care of the files. This entry is about what is in them, and how they change.

## Choices

Where no figure is given, the alternative was rejected by reasoning, and not built.

**A block is a range of the cards' hashes, and a tile's cards are in hash order.** The design had fixed buckets. In hash order a tile can be cut at any hash, so a dataset needs no number of buckets at all:
each add and each fit takes as many equal ranges as it has nodes. The property test changes that number with every step. A node reads from others only the ends of its range.

**Columns, packed by bits.** The loader's tiles are records, whose packing changes whenever the loader is tuned. A stored format cannot follow that. Columns also let a fit pass over the seconds, the file and the key.
zstd on the columns was not tried again: a prototype had gained a sixth fewer bytes for 39 ns a row or more. Only the cards are compressed.

| Bytes a row in one copy | |
|---|---|
| 22 million cards, without a key | 6.2 |
| With `--key card,transaction`, added nightly | 9.8 |

**A file has one week.** A day would spend more on its cards than on its rows. So a drop at a Monday writes nothing, and any other rewrites one week.

**A superseded row is listed, and not rewritten.** Corrections fall on all cards, so rewriting would copy every file of each week that one reaches, every night. Keeping both rows until the fit would make every fit read the keys,
and read other weeks for rows that were moved. So a file can have a list of its cancelled rows, which a later merge applies.

**A row keeps the number of its input file.** The last row of a key counts by the file's name, also across adds. The order of the adds would have been simpler, and wrong when an old day is filled in later.
Rows that were left out are kept as void for the same reason. Once a day is dropped its keys are gone, so the files that had them are [read again](bugs/a-dropped-row-superseded-nothing.md) beside one with an earlier name.

**An add reads old keys only where it must.** A file's index has each key column's least and greatest. Where keys rise with time, only corrections fall inside those ranges, and only their files are read.
Random keys, such as UUIDs, make every add read all stored keys.

**Without a key, an add is compared with the stored columns alone,** since the earlier files may be gone. So it can refuse what a fit of the files would pass, where an unfitted column tells the rows apart. `--allow-overlap` settles it.

**Every change is a job,** and all three run one rewriting. A drop could have been one write to the ledger, but then a second mechanism would have had to clean the disks.

**Merging is part of the add.** A file is merged with the smaller ones of its week once they have an eighth of its rows. By calculation, nightly adds then write each row about three times. A merge in the background would have needed its own claim and its own pace.

**The list of tile files is in the ledger,** against the design's advice, so that a commit is one swap and repair works as for jobs. The list of input files is not, since that can be a thousand a night.

**An erased label is a keyed BLAKE2b, behind a sieve of 22 bits.** The sieve spares all but a few of an add's cards the hash. The salt lies in the ledger, so whoever has the ledger can still test a guess.

## Figures

416 nightly adds of 60,000 cards with a key, and with late, repeated and corrected rows, on three nodes and three crowded cores. Every week's total was the generator's.

| Weeks kept | Files | An add, mean of the last week, s | Opening the last eight weeks, three runs, s |
|---|---|---|---|
| 8 | 24 | 0.22 | 0.18 to 0.20 |
| 26 | 78 | 0.26 | 0.19 to 0.22 |
| 52 | 156 | 0.40 | 0.21 to 0.24 |

An add with a key opens every file's index, which is the likely reason that it grows.

Opening 136 million rows of eight weeks on three cores, one or two runs each:

| Change | Seconds |
|---|---|
| Codes unpacked four at a time | 2.6 to 2.8 |
| Sixteen at a time, by shuffles: 6.3 ns a row became 2.1, and about 1.3 in the look-up. With that came the loader's sorting network, and buckets of a million rows that do not cut tiles. | 2.1 |
| Buckets of half a million | 2.1 to 2.2 |

## What went wrong

- The notes kept what the first file's columns showed, to hold later files against. That has a few dozen card numbers, which an erasure would have left on the disks. Now only the latest file's are kept, less the erased ones, and only until one of its days is dropped.
- The first full-size refresh took 34 s: add 9.7, drop 0.6, open 6.6, train 10.3, and 7 for the rest. The estimate had been 1 s for opening, from a prototype's 8 ns a row. But its tiles were sorted and folded when they were written.
  These keep the time whole, so that any part of it can be a mode, and every opening sorts.
- A fit with dates but no mode of time was refused, since the blocks saw no days. The simulator found it.

## Limits

- A failure while an add writes its files costs the whole add, since its tiles are let go as they are written. One during the shuffle costs only what was lost.
- A fit without the long column, or with a grid that splits another, shuffles the rows from the tiles.
- Two spellings of an id are sought at an add only among the latest 500 million rows, and only when a new kind of number appears. A fit looks at all of its own.
- A drop or an erasure counts as a large job, and waits for one.

## Cases that the manual leaves out

- Fits are slow if another column outgrows the long column of the first add.
