# A refresh began a deleted dataset again, without its first add's options

Status: fixed.

**Found by** a model-run history of datasets under faults, on `c34cfd08`, seed 11.

**How it showed.** A dataset was deleted just as a refresh started. The refresh succeeded, and the new dataset had the key's column as a mode. Later adds were refused for their `--modes`. By the code it would also have lost `--value` and `--day-starts`, in silence.

**Cause.** The client looked at the dataset twice. The first look found it, so the refresh left out the options that only a first add takes. The second, which notes which dataset of that name a job means, came after the deletion. So the job was taken for the first add of the next one.

**Fix.** The refresh names the dataset that its first look found. It is then refused, as is any change that overlaps a deletion, and its repeat is a proper first add. This costs nothing.

**Test.** `test_a_refresh_does_not_begin_a_dataset_that_was_deleted_under_it` in `tests/cli/test_refresh.py`.
