# A moved folder lost its corrections, and an unloaded week was fitted

Status: fixed.
Cases: cluster 3

Found by independent testing (model-run), before datasets were released. The tests are in `tests/cli/test_dataset_rereading.py`.

| What happened | Cause | Fix |
|---|---|---|
| After a folder moved from `m/` to `a/`, its new files corrected no stored row. After a move to `z/`, a late file undid corrections. That broke D3. | The stored files were recognised, but sorted by their old paths. | A new file beside moved ones gets a place among them by its name. If no place fits, the add is refused. |
| A fit over an unloaded week, or one whose late rows were not back, said nothing. | Only `dataset show` looked. | Every command that reads such dates refuses, until the files are back or `--closed` names the dates. |
| One `--allow-overlap` let every later add bring back rows that dropped ones had superseded. | The dataset kept the option. | With a key it holds for one add. |
| Two tables with a key could not bring their week back: each was refused for lack of the other. | Tables share a place, and their numbers were not compared. | They are added from the last back, as the refusal says. |

Giving moved files their new paths was rejected: it would reorder them against files that are no longer in the folder, and after a mere copy.

## A file that is named alone

At first only the moved files that an add named showed a move. A file that was named alone sorted by its new path, which made 5 of 52 histories with moves differ from DuckDB.

| Option | Outcome |
|---|---|
| Sort by the last part of the name, or by the order of the adds | Rejected. A fit of the files does neither. |
| Refuse each folder that is new to the dataset | Rejected. A folder a day is ordinary. |
| List the folders around each new file | Rejected. Nothing bounds how far out, and every add would pay. |
| Note which files took keys from which, and check only those pairs | Chosen. An add that corrects nothing, or only files of its own folder, looks at no other file. |

The stored file of such a pair is looked for wherever a move would reverse the two. The add is refused if it is there, or if it is not at its old path either, which is also all that the nodes know of an upload.
`--moved OLD/=NEW/` declares the move. Declared and seen moves are recorded, and take the folder's other files along.

`tests/cli/test_dataset_moves.py` has seeded histories with moves, deleted files and uploads. The ordering and the check alone also ran on 3,000 histories of eight files in random order, in three layouts, with a move after two adds in five.
None was wrong: 783 needed no word, 1,986 were exact once their moves were declared, and 231 came to a refusal that `--moved` does not lift.

**Later.** Three limits remained: the refusals that `--moved` did not lift, an unseen move from `v1/` to `v2/` or to another depth, and a compressed file that did not bring its week back. [Files now sort by their present paths](../the-order-of-a-datasets-files.md), which ends all three, and that page names the one move that still cannot be seen. The tests are in `tests/cli/test_dataset_order.py`.

## Second reading of the first four fixes

By a model that did not write these changes. None was weakened.

- `a_copy_that_rots_while_its_job_is_stalled_is_found` still demands the find within one scrub, in a stalled job.
- `checkers/changes.py` is stricter. It accepts the new refusal only after a drop, with a later file left out.
- `test_any_history_...` keeps its seeds and assertions. Its shuffled seeds now name all files, so adds of a few files in any order were checked against DuckDB on real nodes: 46 histories, 35 of them under 41 kills, all exact.
- `test_giant_slices.py` has the same rows and budget.
- `test_long_passes.py` and `stored_support.py` have the same assertions.
