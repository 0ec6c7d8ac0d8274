# A moved folder lost its corrections, and an unloaded week was fitted

Status: fixed, but for what its limits say. Found by independent testing (model-run), before datasets were released. The tests are in `tests/cli/test_dataset_rereading.py`.

| What happened | Cause | Fix |
|---|---|---|
| After a folder moved from `m/` to `a/`, its new files corrected no stored row. After a move to `z/`, a late file undid corrections. That broke D3. | The stored files were recognised, but sorted by their old paths. | A new file beside moved ones gets a place among them by its name. If no place fits, the add is refused. |
| A fit over an unloaded week, or one whose late rows were not back, said nothing. | Only `dataset show` looked. | Every command that reads such dates refuses, until the files are back or `--closed` names the dates. |
| One `--allow-overlap` let every later add bring back rows that dropped ones had superseded. | The dataset kept the option. | With a key it holds for one add. |
| Two tables with a key could not bring their week back: each was refused for lack of the other. | Tables share a place, and their numbers were not compared. | They are added from the last back, as the refusal says. |

Giving moved files their new paths was rejected: it would reorder them against files that are no longer in the folder, and after a mere copy.

**Limits.** Only the moved files that an add names show the move, so each add after one must name the folder. A file that is named alone may sort by its path, as one from another folder does. That made 5 of 52 histories with moves differ from DuckDB. A file that was compressed since its add does not bring its week back until it is decompressed.

## Second reading

By a model that did not write these changes. None was weakened.

- `a_copy_that_rots_while_its_job_is_stalled_is_found` still demands the find within one scrub, in a stalled job.
- `checkers/changes.py` is stricter. It accepts the new refusal only after a drop, with a later file left out.
- `test_any_history_...` keeps its seeds and assertions. Its shuffled seeds now name all files, so adds of a few files in any order were checked against DuckDB on real nodes: 46 histories, 35 of them under 41 kills, all exact.
- `test_giant_slices.py` has the same rows and budget.
- `test_long_passes.py` and `stored_support.py` have the same assertions.
