# A stripped copy lost a filter such as `fare!=staff`

Status: fixed before it was released.
Cases: none

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** From a stripped copy of a fit with the manual's `--where fare!=staff`, a warm start, `assign`, `score` and `anomalies` were refused. So they were after `--where fare=student` where the fare was no mode. e85b66e took both.

**Cause.** A label is shown only if ten riders use it, and they were counted in the tensor. It has no row for a label that was left out, or of a column that is no mode.

**Fix.** The readers of files and of datasets count the riders of a filter's labels (`tensor/labelling/filtered_users.py`). Showing every typed label would have published one rider's address in `station!=...`.

**Cost.** Each rider sets one of 64 bits, so the count can be low: a label with ten to about a dozen riders may still be withheld. Such a filter hashes up to 4,096 labels in each batch. A dataset's own filters are not counted, so they stay withheld, which matters only for input other than that dataset.

**Test.** `test_unless_many_riders_use_it` in `tests/cli/test_rare_labels.py`.
