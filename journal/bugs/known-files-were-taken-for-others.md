# Stored files were taken for new ones, and new ones for changed ones

Status: fixed, but for a correction that was dropped under `--order COLUMN` before its row came.
Cases: datasets-2, datasets-4, datasets-9, datasets-10, K13

**Found by** a model-run test of `94699a4e`. K13 was a known limit.

| How it shows | Cause | Fix |
|---|---|---|
| A file that came again under the next `loaded=DATE/` counted twice. One that moved from `state=new/` to `state=read/` took back 50 corrections. | A file was its bytes and all of its folders' cells. | Only the cells that the dataset reads from folders count. |
| Without a key, `day.csv.gz` counted again as `day.csv.zst`. With a new gzip header it was refused as changed. | The plain bytes were hashed only with a key. | They always are, also at a known path. |
| With `--order added`, the second night's `inbox/taps.csv` was refused. | A name was free only if its old bytes were listed elsewhere. | With that order, other bytes are a new file, unless they only lack erased riders. |
| A file from which an erased rider was edited out was refused, if one of its rows was dropped and corrected later. | A dropped row met no rival, so its corrector was not among the files that it had lost to. | Any file that follows may have such a key. |
| So was one with rows of an erased station, while another week was unloaded. A random story found that. | Only a file with dropped rows was trusted to meet that week's keys later. | So is every file that is read again for them. |
| After a feed moved to a folder that sorts later, its late file took corrections back unasked. | The add looked for a vanished folder only if the new file lost. | It also looks if the new file wins by its folder alone, and asks once for `--moved` or `--order`. |

**Wrong guess.** Comparing the folders whose names are stored columns is not enough. If a file has a column `date` of its own, a folder `date=…` gives it nothing. So a reader says which columns it took from folders.

**Cost.** Without a key, a compressed file is now unpacked once more, beside its shuffle. The first add after an upgrade unpacks the stored ones that it lists, and makes a version. One that `94699a4e` stored, and that is compressed anew before that add, is still not known by its bytes. None of this was timed.

**Still open.** With `--order COLUMN`, a row counts if its correction came first and was dropped. [Nothing can tell](../the-order-of-a-datasets-files.md#rows-that-have-left) it from a late row while a drop keeps nothing. The correction's file could be read again, as with `--order name`. But with a column any file that has lost rows may hold it, so every add would read the whole archive. Reading only those that sort later would spare that for dated names alone, and make the rows depend on which files an add names. Neither was built.

**Tests.** `tests/cli/test_known_files.py` and `tests/upgrade/test_renamed_folders.py`.
