"""The jobs that change a dataset: an add, a drop, an erasure or an unload. Start at `change_epoch.py`.

Each takes the same four steps:

    claims.py         takes the dataset's claim, so that one change runs at a time
    intent.py         reads the notes, lists the files, and refuses what it can without a row
    next_version.py   has the nodes write files (`write_steps.py`, `rewriter.py`), and makes the record
    claims.py         commits that record and the job's in one transaction

`add/`, `removal/` and `verdicts/` have what only some changes need.
"""
