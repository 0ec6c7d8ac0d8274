# Brackets in a folder's name were taken for a wildcard

Status: fixed.
Cases: input-13 (the glob in `Project [2025]`)

**Found by** independent testing of the input (model-run).

**How it showed.** In the folder `Project [2025]`, `fit '*.csv'` found nothing, or the files of `Project 2`.

**Cause.** The pattern is made absolute first, so the working folder's name became part of the glob. Only a whole path that exists was taken as it is written.

**Fix.** So is any leading part that exists (`search.fixed_part`). Escaping the working folder instead would have left `Path("Project [2025]") / "*.csv"` broken, and put the glob's root above the data folder.

**Test.** `brackets_in_the_name_of_a_folder_that_exists_are_no_wildcard` in `tests/tensor/test_searching.py`.
