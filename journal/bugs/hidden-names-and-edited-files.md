# After an erasure, a late file or an edited one undid corrections

**Found** by a model-run tester who read the fix that [hides erased words in paths](../erased-names-keep-their-places.md). None needs a fault, and `94699a4e` lost no correction in these ways.

| How it showed | Cause | Fix |
|---|---|---|
| Card 120000 was erased, and a stored file was `taps-20250305-120000.csv`. The late `taps-20250305-060000.csv`, added alone, undid its 50 corrections. | The hidden name sorted directly after the stored name before it, and so before every name that came later. | The add looks for the file by a glob, and takes the word from its name. If the file is gone and the rows differ, it asks. |
| `dataset unload` of a sound week said that no node finds its file. | It looked for the hidden path. | It uses the same glob. |
| With `--order added --reverts`, a file from which a rider was edited out counted as new, and undid 48 corrections. | It also had an incomplete row of another erased label. Only complete rows were tested for those, so nothing explained that row's absence. | Incomplete rows are tested too, and so are the keys of rows that a filter has left out. |

**Rejected.** Asking without looking first would stop the ordinary next batch whenever the latest name is hidden. Keeping enough of the word to sort by it would spell out the label.

**Cost.** A keyed add that does not name a hidden file's folder lists the files that match it. This was not timed.

**What stays.** The question is asked only while no stored name lies between the two. So if the hidden file is gone, and a first late file that corrects nothing has been stored in the gap, a second late one after it counts as the later.

**Tests.** The three in `tests/cli/test_known_files.py` whose names end with `an_erasure_has_hidden`, `hidden_its_files_name` and `that_was_incomplete`.

**A leak in this fix.** A refused unload named a changed file by the words that it had just found, so the erased id was in the reason of that job. The refusal now keeps them hidden.
The next find was the same leak in a refused add, so mending one message had been wrong. Every refusal of a change now has a star for each erased label in its paths. That includes paths which the user has just named,
since the job keeps its refusal. `test_a_refused_add_keeps_the_name_that_it_has_looked_up_hidden` shows it.

**Open.** With `--order added`, a corrected file from which an erased rider was edited out counts as new if it has grown, as by CRLF. Its rows without a key then count twice as incomplete.

**What that costs.** A label as short as `b` also takes that word out of a refusal, so a test that erased it had to give its file another name than `b.parquet`.
