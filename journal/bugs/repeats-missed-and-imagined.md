# Without a key, some repeats were missed and others imagined

Status: fixed.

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
  A trial excused two files whose times alternate row by row. It read the 326,339 dealt trips. But it also read a log without companions in which every twentieth row was written twice, dealt alike: 316,600 rows for 301,523. So it was dropped.
  No rule can part the two: without the bike's number, a companion has the bytes of a row written twice.
- Without an id, repeats within a file excuse those between files: 2% within and 1% between passed. No rule can mend that: pairs of companions that are dealt to two files at random give such files, and all their rows count. `tests/tensor/test_unseen_changes.py` has the expected failure.

## Crowded cells

The sample took whole cells, so with no fitted time it could be empty: by calculation, 400 cells of three billion rows were all missed 7 times in 8.

Choosing by the whole row would not do, since a column of export times or of line numbers must not part equal rows, and only whole files show which those are. Tables of counts also need whole cells.
So a piece whose batch has ten rows for each cell now stops there, and names the columns that tell its rows apart. All pieces are then sampled by those too. Equal rows travel once, with their count,
and the share is reckoned from the distinct rows, so a table with no other column is compared whole. `inspect` and `anomalies` have the files of such a batch compared, whatever their own sample holds.

The expected failure still failed after that: its sample of 33 rows cannot hold the 26 shared ones that proof takes. The second sample of a pair is now four times the first, and the test passes unchanged.

**Second reading,** by a model that did not write the change. The former expected failure in `test_repeat_bound.py` still demands the refusal, with the sample of three billion rows: not weakened.

## How it ended

A dataset's first add is [asked what a row is](../what-a-row-is.md), so what `--no-key` leaves is the user's declaration. A fit of files counts rows, and keeps this check, whose bounds `docs/repeats.md` states. The expected failure is now a test of that bound.
