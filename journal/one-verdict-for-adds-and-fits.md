# One verdict for adds and fits

**Problem.** D3 gives a dataset the tensor of a fit of its files, so both must refuse the same input. Independent tests (model-run) found six ways in which an add took what a fit refuses. It compared new files only with a sample of the latest one.

| What a dataset keeps | Outcome |
|---|---|
| A sample of each file's labels | Rejected. It grows, and every drop and erasure must prune it. |
| Salted hashes of such samples | Rejected. The salt is in the ledger, so a dropped rider could be found again. A sample also misses a few corrected keys. |
| Its merged columns, and signs of how each is spelled | Chosen. Neither holds a label. |

Only the chosen one was built.

- **Columns.** They enter `merge_schemas` as one more file, so whatever a fit judges between files is judged between adds.
- **Spellings.** If the signs allow a pair, the nodes run the fit's own search over the next version's rows, before the commit. A key includes the long column, so its spellings lie in one range, and that search is exact.
  Labels are sought by probes: 131,072 of each shape divided by the ranges, and at least 64. A pair that they miss is still refused by each fit that reads both labels.
- **Older datasets** have too few signs. Their next add reads the stored labels and keys once to gather them.
- **Repeats** get the fit's verdict on the earlier files themselves, [where those are still there](bugs/repeats-passed-between-adds.md).

**The check.** `tests/cli/test_dataset_histories.py` plays seeded histories on five nodes. After each step the add and a fit of the files must both refuse, or both have DuckDB's total and nonzeros, and `verify` must agree with the files. Before these fixes all 8 seeds failed.

**Where the two still differ.** A fit refuses a file of padded ids beside one of shorter ids on that sign alone, and an add only on a real pair. An add refuses rows that equal stored ones in every stored column, though a fit could tell them apart by another.

**Runs.** The suite's 8 histories pass, and so did 20 more. The manual's weekly script ran for two weeks of raw taps with late ones, on five nodes, and both totals were DuckDB's.

**Cost.** A fifth night of 2.8 million raw taps was added on four nodes and four cores of a busy machine, alternately with the previous release. The times include the release's other changes, such as those to the readers.

| Seconds | e85b66e | Now |
|---|---|---|
| No key | 3.9, 3.7, 1.3 | 2.0, 1.9, 1.7 |
| `--key card,transaction` | 1.3, 1.5, 1.2 | 1.8, 1.7, 1.9 |

The two slow runs of the release were not traced. Without them, an add takes about 0.4 s more.
