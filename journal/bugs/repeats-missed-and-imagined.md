# Without a key, some repeats were missed and others imagined

Status: fixed, but for what the last section lists.

**Found by** independent testing of [the rule for repeats](../counting-once.md) (model-run), before its release.

| Input | What happened | Cause | Fix |
|---|---|---|---|
| 30 million rows in 300 files, each overlapping the last by 0.2% | Total 30,059,800 | The sample had 7 of a pair's 200 shared rows, and proof takes 26 | The likeliest pair is sampled again by itself, if its excess would then pass |
| A file of 2,000 rows from 200 others | Added up | Ten rows a pair | The file with the most shared rows is compared with all the rest |
| 30,000 shared rows, 7% with a corrected price | Added up | Taken for a table of counts | With times, agreeing uncommon values need only match the others in number |
| A table without times beside its parts by station, all rows repeating | Added up | The repeats within each explained the shared rows | A second test: rows that repeat exactly as often in both. Independent counts tie at most 3 times in 7, at two each. |
| Overlapping Parquet exports that number their rows from 1 | Added up | Only text was searched for such a column | The sample finds it, in any type |
| Weekly counts with their revenue | Refused | Cells were matched with the revenue, so all that matched agreed | In undated tables with a row for each cell, only the fitted columns match cells |
| A day's taps whose time is not fitted | Refused, advising `--key time`, which would remove real taps | A time that is 95% unique counted as an id | Times are no ids. The advice says that an id must be unique through all files. |
| A date in the key, and a dropped row | `IndexError` | The key's seconds kept their length from before the filter | They are cleared with the labels |

**Tried and dropped.** Comparing one file with the rest where there are no times refused four ordinary weeks of counts: a cell's count often agrees with that of some other week.

**Tests.** `tests/tensor/test_repeat_bound.py`, and the last of `test_keys.py`.

**What held.** Otherwise keys gave the totals of a plain dictionary, or a refusal with its cause, in 90 random feeds with 17 kinds of key, under grids, as frames and uploaded. So they did in a thousand files, and for a card with a million taps.
The Bay Area's bike trips were read in 52 of 54 cuts and choices of columns.

## What remains

- The two refused cuts dealt the rows out in turn, without the bike's number, so that companions always fell in neighbouring files. `--allow-overlap` reads them.
- Without an id, repeats within a file excuse those between files: 2% within and 1% between passed.
- The sample is by cell. With no fitted time and few cells it may be empty, or far more than a million rows: by calculation, 400 cells of three billion rows are all missed 7 times in 8.
