# Options forgot where they came from

Status: fixed.
Cases: datasets-1a, datasets-1b, review-1, answers-1a, answers-1b, datasets-16, review-13, datasets-6, datasets-5, datasets-11

**Found by** independent testing of datasets and of answers, and a review of the design (model-run). All ended with status 0.

| What showed | Cause | Fix |
|---|---|---|
| A warm start reopened an ended outage, in every later week | The result's list was joined as the later one | [Each row notes its origin](../whose-options-hold.md) |
| `72.0` did not end the outage of `72`, and one hour's row replaced another's | Rows were compared as written, and only in stored columns | They are compared as labels, in any column that can be a mode |
| One `--allow-overlap` held for all later adds, and all later warm starts | It was kept and handed on with the spellings | It holds for one command |
| Later input was read without the add's `--where` | The job's filters replaced the dataset's | The result records both |
| An add's `--leave-out hour=` held on Mondays alone | The add had made the mode `hour-of-week` | Such a list becomes a filter on that part, also in stored datasets |

`tensor/stored/precedence.py` states the rules.

**Tests.** `tests/cli/test_dataset_options.py`, which were written after the fixes, and all fail on e85b66e. `test_a_later_list_adds_ranges_ends_them_and_takes_them_back` calls the function under its new name.

**Cost.** A feed whose rows rightly repeat needs `--allow-overlap` in every add and warm start. A stripped result of a dataset with a private filter no longer reads plain files without that filter.

**What the fix broke.** Independent testing of the fix (model-run) found these, which e85b66e had right.

| Case | What showed | Fix |
|---|---|---|
| erasures-2, erasures-8 | A deleted dataset's filters held for its successor, with status 0. Another dataset without their column was refused. | They hold for no dataset |
| erasures-6 | The first warm start after an upgrade forgot a fit's closure whose start was dropped | Only a row without an end is let go, and a note says so |

Their tests are `test_another_dataset_goes_by_its_own_filters` and `tests/tensor/test_outages_of_a_release.py`, which fail without these fixes. [Some cases remain](a-result-hands-on-what-no-longer-holds.md).
