# After an erasure, a late file or an edited one undid corrections

**Found** by a model-run tester who read the fix that [hides erased words in paths](../erased-names-keep-their-places.md). None needs a fault, and `94699a4e` lost no correction in these ways.

| How it showed | Cause | Fix |
|---|---|---|
| Card 120000 was erased, and a stored file was `taps-20250305-120000.csv`. The late `taps-20250305-060000.csv`, added alone, undid its 50 corrections. | The hidden name sorted directly after the stored name before it, and so before every name that came later. | The add looks for the file by a glob, and takes the word from its name. If the file is gone and the rows differ, it asks. |
| `dataset unload` of a sound week said that no node finds its file. | It looked for the hidden path. | It uses the same glob. |
| With `--order added --reverts`, a file from which a rider was edited out counted as new, and undid 48 corrections. | It also had an incomplete row of another erased label. Only complete rows were tested for those, so nothing explained that row's absence. | Incomplete rows are tested too, and so are the keys of rows that a filter has left out. |

**Rejected.** Asking without looking first would stop the ordinary next batch whenever the latest name is hidden. Keeping enough of the word to sort by it would spell out the label.

**Cost.** A keyed add that does not name a hidden file's folder lists the files that match it. This was not timed.

**Tests.** The three in `tests/cli/test_known_files.py` whose names end with `an_erasure_has_hidden`, `hidden_its_files_name` and `that_was_incomplete`.

**A leak in this fix.** A refused unload named a changed file by the words that it had just found, so the erased id was in the reason of that job. The refusal now keeps them hidden.
The next find was the same leak in a refused add, so mending one message had been wrong. Every refusal of a change now has a star for each erased label in its paths. That includes paths which the user has just named,
since the job keeps its refusal. `test_a_refused_add_keeps_the_name_that_it_has_looked_up_hidden` shows it.

**What that costs.** A label as short as `b` also takes that word out of a refusal, so a test that erased it had to give its file another name than `b.parquet`.

## Three more, from those fixes

A model-run tester found the first two, and the third was known. None needs a fault.

| How it showed | Cause | Fix |
|---|---|---|
| A hidden file was gone. A first late file corrected nothing and was stored. A second late one then undid 50 corrections unasked. | Any stored name between the two ended the question, although the first late file's own place was only a guess. | A hidden name notes its *followers*: the next name at the time of hiding, and files that the user has let correct it. Only those end the question. |
| With `--order added`, a file from which a rider was edited out had grown by CRLF. It counted as new, and so its rows without a key counted twice as incomplete. | Such a file may be a second correction, and readers counted the incomplete rows of every file that they read. | The plan marks the files whose rows were counted before, and their readers count nothing. |
| With that order, a second correction in a smaller file was skipped after any erasure. So was one of rows that a later file had only repeated. | The comparison asks only whether later files have those rows' keys, and the size did the rest. | The file is read once more. A row that differs from the stored one and has never lost is new, and the add is refused, with the advice to use another name. A file with just as many rows as before also counts as not shrunk. |

**Wrong guess.** Comparing the numbers of rows in the place of the sizes seemed to mend both of the last two. But they are estimates for text, and a file that is trimmed and corrected at once has fewer rows anyway.

**Rejected.** Letting the new rows count, in the same pass and under the file's old number, would need no refusal. But a week that is unloaded and added again would then give them back to the earlier correction.
Always taking the changed file for a new one lets its dropped rows beat their corrections. Asking about every edited file would stop the schedule after each erasure.

**Cost.** An edited file that has lost rows to later ones is read a second time, in that one add. This was not timed. Notes and plans have new fields, with defaults. A name that was hidden before this has no followers, so it can be asked about once.

**What stayed,** until [the sizes were given up](sizes-decided-whether-a-file-was-edited.md). A changed file that has shrunk is still passed over where no hash can tell: with `--reverts`, on days without hashes, and if its only news are rows that are dropped, incomplete or filtered out, or whose stored rivals have left. With `--reverts`, a Parquet file or a short text is refused if it has kept its number of rows.
[A later round](a-second-tester-of-the-fixes-of-adds.md) mended a late file that only repeats a hidden one, and no longer takes a grown file for a new one.
An add that brings back an unloaded week or dropped days still only raises a day's counts, as described next.

**A bug in this fix, and an older one.** An add that read any file again only raised each day's count of incomplete rows to what it had read. So it missed late ones in its new files: 30 for 33 in the test. A late file beside dropped rows had always done that, and now an edited file did too. The mark mends both. It also replaced the first fix of the second row, which sent grown files through the hashes and so refused true corrections.

**Tests.** In `tests/cli/test_known_files.py`, those with `second`, `grown`, `spares` or `read_again` in their names.
