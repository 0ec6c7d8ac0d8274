# Taking a drop back

**Problem.** A typo in a drop, or a `refresh` with too few `--weeks`, could take up to half of a dataset's days without a question. The files still existed, but no add brought their rows back (K5). `94699a4e` guessed from dates and rows whether a drop had shut the dataset, and then began it anew. That helped only if no sound row was left.

| Option | Outcome |
|---|---|
| Let any earlier `--drop-before` lower the date | Rejected. An old command that is repeated would bring dropped rows back. |
| Forget all files and rows, and add the files again | This was `reopens`. It loses the rows of tables and deleted files, and the order of `--order added`. |
| Mark the dropped weeks as unloaded | Rejected. A file whose rows were dropped as they came is noted in no week, so each week would wait for every file that was ever added. A drop can also end within a week. |
| `dataset add --refill DATE` lowers the date, and each file notes the day before which its rows are lacking | Chosen. Any add that names such a file reads it again for those days, as after an unload. |

None of the others was measured. Erasures filter these rows as they do any, and each file keeps its place in the order.

**Rows without a time** have no day to go by. Each file now notes the day with which they are dropped. For files of earlier releases they return only with a key, which keeps them from counting twice.

**Wrong guess.** Reading the files again seemed enough under `--no-reverts` too. But the drop took the hashes by which old copies lose. So a copy now loses to an earlier file of the same add. A test that refilled in two steps then still differed by three rows, since the first step lacked the originals. Such an add is now refused, and names the file that it needs.

A week in which a file had stored rows [waits for that file](bugs/a-refill-that-lacked-files-was-fitted.md).

**Limits.** The refill reads every stored file that it names, however old. The outages of `--unknown` that the drop pruned must be given again.

**The same word ends an unload**, where [counting cannot tell](bugs/ordinary-events-stopped-a-dataset.md) that the week is whole.

**Tests.** `tests/cli/test_refills.py` holds a dataset that slipped against one that did not. `tests/upgrade/test_mistyped_drop.py` has one that `fe49e0b7` shut. The simulator has no refills yet.
