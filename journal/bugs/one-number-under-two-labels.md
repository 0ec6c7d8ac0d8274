# `007` and `7`, or `4120.1` and `4120.10`, became two labels without a word

Status: fixed.
Cases: input-17, input-21

Found by independent testing of the readers (model-run). `000007` beside `7.0` or Parquet doubles gave 599 cards of 300, and so did plain ids in one of 168 small files. Pairs that first met deep in the input were a known issue.

**Causes.** The first rows were compared before floats were respelled; of a run of small files only the first MiB was looked at; and nothing looked further.

**Fix.** The sample is spelled as the reader spells it, and covers a whole run. For the rest, `tensor/labelling/numerals.py`: each batch reports its shortest number, its longest padded one, and whether a fraction ends in 0.
Only if these allow a pair does the coordinator fetch the mode's distinct labels, a shard at a time, and search them exactly. Uniformly padded ids never cause that. `07` and `7` in one batch stay two labels, as documented.

**Options.** Sending each piece's smallest labels with its receipts would name the files, but costs a `unique` for each batch and misses a rare pair. So the message names the column and both labels, and no file.
`inspect` finds deep pairs only in modes whose labels it counts, up to 65,536.

**Test.** `tests/tensor/test_one_id.py`, and `test_two_spellings_that_first_meet_in_the_cluster_are_refused` in `tests/cli/test_any_form.py`.

**Cost.** Four integer modes in CSV went from 207 to 293 ns a row, together with the search for shared rows.

**A false alarm.** A second independent test (model-run) had routes `01` and `1` read from an unsorted file, and refused from the same file sorted by route, where no batch has both.
Signs for each file would grow with the input, and believing any batch of mixed widths would miss lost zeros. So a file whose first rows are sorted by a few labels, one of them padded, is sampled all over when it is opened.
A pair there settles it for the mode. A file that is sorted downwards is still refused, with `--exact-labels` as the advice.
Test: `test_routes_that_a_sorted_file_keeps_apart_stay_apart` in `tests/tensor/test_ordinary_tables.py`.
