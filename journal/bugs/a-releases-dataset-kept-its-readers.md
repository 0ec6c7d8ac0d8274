# A release's dataset kept that release's readers

Status: fixed.
Cases: none

**Found by** independent testing of the upgrade (model-run).

**How it showed.** An add to a dataset of e85b66e took what a fit of the files refuses: under `--where price=2.50`, a day that wrote `2,50` lost all 400 rows with status 0. Cut ids and `1.200` beside `3,5` passed too, and fits skipped the seventh edition's checks of outages.

**Cause.** The edition counted as an option that nobody had stated, so the stored one held.

**Fix.** The edition had two jobs. A command's own now decides what is refused. `dataset_edition`, that of the first add, decides how labels and keys are spelled, since the stored rows must still match. Raising both would have made new labels of old ones.

**Also fixed.** `verify` and `anomalies` of a result of e85b66e asked for `--dated-by` on a dataset with `day`, `time` and outages. Such a result is now read by its first column, as it was made. A warm start is a new fit, and still asks.

**Left.** [What the release did not record](a-releases-adds-recorded-too-little.md) cannot be compared.

**Test.** `tests/upgrade/test_readers_of_datasets.py`. Before the fix it failed only on a flaw in its own file, so the finder's script is the witness.
