# One search for two spellings

Readers, keys, lists, erasures and results each had a rule for "the same label", and most checks saw only a file's first rows.

`labelling/forms.py` now gives a label's canonical form and its loosest form. A UUID keeps its spelling in the first, since results are joined to the user's tables.

## Finding a pair

| Option | Verdict |
|---|---|
| Keep the least hashes of the loosest forms of all rows | Not built. Every row would need its loosest form, and 2,000 corrections would never meet a sample of three billion keys. |
| Refuse when two styles occur | Not built. Two operators with ids of their own would be refused. |
| Compare a key's columns one by one | Not built. Two devices with counters of different widths would be refused. |
| Signs for every batch, and a search only if they allow a pair | Chosen |

A sign holds no label: the lengths of numbers, the kinds of byte in ids, the precision of times. Signs are joined as sets, so a dataset keeps them, and neither order nor cut changes them.

The search collects probes by the hash of the loosest form, apart for each length and case, and then holds every label against them. So a few rows of another writer are all taken. Keys get 512 probes of a shape, since nodes exchange them, and a fit's modes 131,072. A pair can be missed only if both its spellings have more labels than that. One hexadecimal id of mixed case shows that case counts in its column.

## Cost

Processor time for reading 3.4 million generated taps on one thread of a shared machine, in ns a row. Each version ran three times in a row.

| | e85b66e | Now |
|---|---|---|
| No key | 76, 75, 68 | 70, 72, 77 |
| `--key card,transaction` | 89, 69, 64 | 80, 78, 75 |
| `--key card,time --timezone` | 118, 114, 110 | 158, 157, 156 |

A key whose signs conflict costs a job two more readings of the input. The simulator's input has no such keys, so that request is tested only on real nodes, without faults.
