# A release's adds recorded too little for two checks

Status: open.
Cases: none

**Found by** independent testing of the upgrade (model-run), with [the readers' edition](a-releases-dataset-kept-its-readers.md).

**How it shows.** e85b66e adds a file with the value `3,5`. A later add with `1.200` stores 1.2, where a fit of both files asks for `--thousands`. That ends once a file with a comma has been added since the upgrade.
And where its key has a time of day, a later file that writes `6:07:04` for `06:07:04` is refused, although a fit takes it.

**Why the first cannot be mended.** The dataset has only the number 3.5, and the file may be gone. Refusing every such value would stop all feeds with three decimals.
The second needs every stored key to be rewritten, which was not built. A new dataset has neither.

**Test.** Expected failures in `tests/upgrade/test_readers_of_datasets.py`.
