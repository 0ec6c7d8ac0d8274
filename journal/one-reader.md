# One reader, and one rule for labels

`fit`, a warm start, `assign`, `anomalies` and `--leave-out` each checked files and matched labels in their own way. Fifteen
small cases showed what that cost: `assign` counted a table twice that `fit` refused, a week with renamed stations was
assigned with status 0, and a warm start forgot `--leave-out`, so that 11,900 staff taps came back as +143% of a component.

Now `merge_schemas` judges every command's files, `Summary.reading` gives the options for later input, and
`factor_files.matched` is the rule. This continues [input that was misread](misread-input.md).

## Matching needs all of a mode's labels

The rule is: exact first, then another spelling unless the known label is taken. Putting it in one function was not enough.
Each shard's owner called it with its own labels, `07` and `7` hash to different shards, and `07` still took the row of `7`.
Nor can a shard tell that nothing matches. So one node matches each whole mode once, and saves the rows under the new labels.
Matching only exactly would need no such step, but would lose a warm start whenever an export changes an id's spelling.

Dates are all new each week, so they are exempt from "nothing matches". The first version knew them by the name `date`, and so
refused a partition called `day`. They are known by their type. A mode that counts weeks in integers is still refused.

## A list to leave out cannot use that rule

Rows are dropped as they stream, before anyone knows all labels.

| Rule for a list with `007` | What goes wrong |
|---|---|
| Exact | A file that lost its zeros keeps card 7, silently if any other card matches |
| Also match `7` (tried first) | Leaving out route `07` drops route `7`. A list with `7` still misses `007`. |
| Refuse where the two meet (chosen) | The user adds `--strip-zeros` or `--exact-labels`, as for two files |

The check strips and hashes each label again. With a regular expression over the distinct labels, a list took zero-padded card
ids from 32 to 318 ns a row. With Arrow's ASCII trim it is 29 to 80, and 29 to 49 for ids that begin with a letter. Before
the check, a list added about half. (CPU time, best of three, 2 million Parquet rows of 500,000 cards, 2,000 listed, a busy Zen 4.)
Case is not compared: it tends to differ for all ids, and a list that matches nothing is refused.

That refusal first asked whether any row was dropped, which `--drop-incomplete`, `--since` or a second list hid. Batches now carry
the names of the lists that matched, beside their days. A warm start is exempt, since the listed cards may stay home for a week.

## Names that stood in for content

| Guess | Now | Price |
|---|---|---|
| A name that ends in `_changes` or `_manifest` is a note | Only the whole name is | `data_readme.txt` is read, and refused |
| A column that ends in `hour` is no count | Asked about, if it is also named like a count | |
| `delta_2024_2025`, any `snapshot-*` or `*.metadata.json` marks a lake | The formats' real patterns, checked on the listed paths, so globs too | |
| Padded ids of one width beside shorter ones are the same | Up to 64 ids a file are compared | With more, a shorter id is still enough to ask |
| Hive's INT96 is UTC | The footer's zone gives the table's clock | |
| `None` in Parquet is missing | Asked about before rows are dropped | One option |

A table beside its parts is known by 128 to 256 equal first entries. That misses a later part alone, and small CSV files that are
read in runs. It also catches daily files that repeat exactly in the chosen modes, which is why `--allow-overlap` exists.

Bytes that are UTF-8 become text as they leave the Parquet reader, so no later step has a case for them. A seeded test stores
80 tables both ways, coded and plain, and requires the same rows or the same error.

## Stored results

These rules are `reader_edition` 3, and `verify`, `assign` and `anomalies` read cells by a result's own edition. Which files a folder
holds is not kept by edition 2: a result that missed a data file no longer verifies against the folder, only against its files.

## What was not gained

`tensor/input` was meant to shrink, and grew from 3,541 to about 3,630 lines: each narrowed guess is about as long as before, and
the new refusals came on top. Re-saving two samples in 114 forms found no misread. An added column becomes a mode, as documented.
