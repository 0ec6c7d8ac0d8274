# A release's adds recorded too little for two checks

Status: fixed.
Cases: none

**Found by** independent testing of the upgrade (model-run), with [the readers' edition](a-releases-dataset-kept-its-readers.md).

**How it shows.** e85b66e adds a file with the value `3,5`. A later add with `1.200` stores 1.2, where a fit of both files asks for `--thousands`. That ends once a file with a comma has been added since the upgrade.
And where its key has a time of day, a later file that writes `6:07:04` for `06:07:04` is refused, although a fit takes it.

**The first is fixed** [by asking once](../declared-columns.md). The dataset has only the number 3.5, and the file may be gone. So an add asks for `--thousands` at the first such value, and the dataset remembers the answer.

**The second is fixed** where all stored times are like `06:07:04`: the add then pads the hours of its keys, and the dataset remembers that (`Mode.pads_hours`). The first such add reads the stored keys once more.
Where the release stored `6:07:04`, the signs do not tell whether it has `07:00:00` too, so the stored keys are searched once. If none is padded, later adds take the zero off (`Mode.unpads_hours`).
If it stored both spellings, new keys stay as they are written, and one that is stored in the other spelling is refused. A new dataset has neither bug.

**Test.** `tests/upgrade/test_readers_of_datasets.py`.
