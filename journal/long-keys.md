# Where a long key is kept

A key of over 40 bytes was a label in a list, and [the lists outgrew the memory](bugs/memory-is-still-exceeded.md), which has the measurements.

| Option | Outcome |
|---|---|
| More words in a row | A row has at most 40 fields, and the longest key is not known in advance. Not built. |
| A digest of 128 bits | Chosen for fits, which only ask whether two keys are equal. By calculation, two of 3 billion keys share one with a chance of 1 in 10^20. |
| The same in a dataset | Not built. An add searches the stored keys for another spelling, and names both in its refusal, so it needs the text. |
| Keep the lists, and open one at a time | Not built. One large add would still hold all its keys. |
| The text with its row | Chosen for datasets. The lanes forget their list whenever they make tiles. A stored tile packs its texts in runs of 512 rows, since a step takes few rows of each of many files. |

The released files could have been rewritten by the first add. That needs the dataset's room twice, and the ledger does not tell a file's format. So they are repacked as they are read.
