# A dataset is told once what a row is

**The problem.** Without a key, a corrected row equals no stored one, so it counts twice and nothing notices. A generated feed of 680,012 taps was stored as 683,344 rows. The guard against overlapping exports had also grown excuses: equal rows passed if a shift of five minutes made as many equal, or if columns that were not stored differed. Those refused [a file cut within a busy minute](bugs/a-file-cut-within-a-busy-minute-is-refused.md) and [cash taps](bugs/an-add-refuses-disjoint-cash-taps.md), and let in rows that came again under new ids.

| Option | Verdict |
|---|---|
| Take a unique column for the key | Not built. A counter that begins again each day, or a time, would remove real taps for good. |
| Ask every first add | Not built. Files without another column have nothing to ask about. |
| **Ask a first add whose files may have an id** | Chosen. The guess only decides whether to ask, so a wrong one costs a word. |
| More excuses for equal rows | Tried earlier, and undone: see the first page above. |
| **One share, and two words** | Chosen. `--allow-overlap` holds for an add, and `--equal-rows-are-usual` for good. |

**Which columns may be ids.** Up to eight pieces are sampled, each up to 524,288 rows. Of the distinct rows that follow a card's first, 80% must bring a cell that the card has not had. A card's first row is left out because any column is distinct within cards that have one row each. Where there are under five further rows, the column must differ among all rows. Times are asked about too, since a card and a time are a usual key.

**The share** is 0.1% of the new file, or of the one stored file that has the equal rows. The second catches a small file that comes again inside a large one. The floor of 25 rows was an excuse by chance too, and is gone. The files of one add are still held against each other as in a fit, but `--no-key` lets a file's own repeats count.

**What it costs.**

- Rows without a card or without a time often equal stored ones. Such a dataset needs the word at its second add, where the excuses used to let it in. Seven tests of ordinary adds gained a word.
- After that word, an export that overlaps an earlier add counts twice, unless it has the same bytes. Keeping the test for a whole copy was considered. It would have kept a second guard, with a rule of ties that no user could predict.

**Deleted:** `tensor/repeats/sketches.py`, `tensor/stored/overlaps.py`, three counters of the matcher, and the reading of earlier files. They are in `fe49e0b7`.

**Tests.** `tests/cli/test_row_identity.py` and `test_crowded_minutes.py`.

## Cases that the manual leaves out

- An add is refused if the rows of a new file that equal stored ones, in every stored column, are over 0.1% of that file, or of the stored file that has them. The files of one add are also held against each other [as in a fit](../docs/repeats.md#without-a-key).
- The check against overlapping exports holds the rows that a new file shares with the dataset against 0.1% of that file, and of the stored file that has them. `--allow-overlap` lets them in for one add. `--equal-rows-are-usual` lasts until `--equal-rows-are-rare`.
