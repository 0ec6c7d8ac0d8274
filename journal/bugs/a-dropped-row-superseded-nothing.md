# A dropped row no longer superseded its key

Status: fixed.

File b corrects a tap of file a into an earlier day. Add b, drop that day, and then add a: the tap counted, where a fit of both files has none. That broke D3. The manual knew of it, and both models in the tests had been written to forget dropped rows too.
An erasure by a column outside the key, such as a station, had the same effect.

| Option | Outcome |
|---|---|
| Say so in D3 | A weaker promise is no fix. |
| Keep a hash of every dropped key | 8 bytes a row for ever, where a whole row takes 9.8. A drop would free little, read its whole week, and need room. |
| Refuse every file that comes before one with dropped rows | Exact, but it refuses a day that is filled in late, though the bytes that tell lie in the same folder. |
| Read those later files again in the same add, and store none of their rows | Chosen. Only if the add does not name them is it refused, until it does or says `--allow-overlap`. |

The record keeps one number: rows were dropped only from the first so many files. It comes from the stored files' indexes, so a drop of whole weeks still reads and writes nothing. Files that come in the order of their names, and tables, never cause a second reading.

Both models now settle all rows that were ever added before they drop any, and the property test adds files in any order among drops.
