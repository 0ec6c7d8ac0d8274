# Long keys exceeded `--memory`

Status: fixed.
Cases: loader-10c, review-7

Found by independent testing of the loader and by the design review (both model-run). A fit of 10 million taps whose key was a name and a UUID took 1,727 MB of 600. A dataset with such keys took 2.5 GB of 1 after seven adds of a million.

**Cause.** A key of over 40 bytes does not fit in its row's words. It was a label in a list, and lists never spill. An add joined the lists of all its range's files, of all weeks.
Three buffers were also sized by rows, whatever their width: a batch of Parquet, a stored tile, and the portion of the stored files that an add reads at once.

**Fix.** A fit compares a long key by its XXH3 digest of 128 bits. A dataset keeps the text with its row, in the tile, which is format 2. The three buffers are bounded in bytes.
[The design](../long-keys.md) has the options. The last 50 to 140 MB were [freed memory](freed-memory-was-kept-until-a-job-spilled.md).

One run each, on three shared cores:

| Case | Given, MB | Before | After |
|---|---|---|---|
| A fit of 10 million taps, by a name and a UUID | 600 | 1,727 | 565 |
| By the card and two UUIDs | 600 | | 548 |
| Seven adds of a million, the nodes | 1,000 | 2,500 | 597 |
| 52 weekly adds of 140,000 by the card and two UUIDs, the node | 600 | | 187 at first, 243 after 25, 258 after 52 |
| The same with one UUID | 600 | 369 (`e85b66e`) | 225 |
| 3.4 million rows added to 10 million that `e85b66e` stored. DuckDB counts the same 12,220,364 keys. | 1,100 | | 1,043 |

**Cost.** The 52nd add with one UUID took 6.5 s, and 4.5 s under `e85b66e`, in one run each with different neighbours on the cores. With two UUIDs it took 10.4 s. As before, an add with random keys reads every stored key.
A file of format 1 is repacked into the scratch folder whenever its keys are read, until a change rewrites it. Its list is fetched whole, one file at a time, and unpacked as a stream.
An add still holds a tile of each stored file: about 1 MB of keys, and more for a file of format 1.

**Wrong guesses.** Digests alone left the fit at 786 MB, and its control with one UUID was at 653. Unpacking a released list whole took the last row of the table to 1,538 MB.
One seed seemed to lose rows against DuckDB. The test had cut small files into several pieces, which the product's sizes rule out.

**Tests.** `tests/tensor/test_long_keys.py` holds fits and datasets against DuckDB, and measures an add's peak. `tests/upgrade/test_long_keys.py` corrects keys that `e85b66e` stored.
