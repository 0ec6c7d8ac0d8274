# Regular riders of an undated dataset are refused as a copy

Status: fixed.
Cases: none

**Found by** independent testing of the fixes (model-run).

**How it showed.** A dataset keeps only card and station. Monday's file of 60 pupils is deleted after its add, and Tuesday's has 55 of them. The add is refused, and offers `--allow-overlap`. e85b66e took it.

**Cause.** [A file that has only a deleted file's rows counts as its copy](repeats-passed-between-adds.md). In the stored columns, Tuesday's file equals the first 55 rows of Monday's.

**Fix.** Such a dataset notes a sketch of each file (`tensor/repeats/sketches.py`). About 128 to 256 rows are chosen by their stored columns, so two files choose the same ones, and each leaves 16 bits of the hash by which a fit compares whole rows.
If fewer than half of the smaller file's are found in the other, it is no copy. The sketch can only lift the refusal. That stays where the files have different columns, where fewer than eight rows can be compared, or where an earlier release added the first file.

| Option | Why not |
|---|---|
| Remove the rule | A copy that was sorted anew or cut short counts twice in silence |
| Note the dates of an unstored column | Not every feed has one |
| Whole hashes | They would confirm a guess of an erased rider's row. With 16 bits, about one wrong guess in 256 to 512 matches too. |

**A wrong test.** The expected failure failed for another reason: its second add named other `--modes`. It now names the first add's, and asserts the same.

**Tests.** The last two of `tests/cli/test_ordinary_adds.py`.

**Cost.** An add without a key and without dates reads its files again if they have unstored columns. With six million rows on three cores it took 0.96, 1.03 and 1.13 s. The same rows without their unstored column, and so without a sketch, took 0.71, 0.78 and 0.73 s.
