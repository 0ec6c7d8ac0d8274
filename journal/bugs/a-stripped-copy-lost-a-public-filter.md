# A stripped copy lost a filter such as `fare!=staff`

Status: fixed before it was released.
Cases: none

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** From a stripped copy of a fit with the manual's `--where fare!=staff`, a warm start, `assign`, `score` and `anomalies` were refused. So they were after `--where fare=student` where the fare was no mode. e85b66e took both.

**Cause.** A label is shown only if ten riders use it, and they were counted in the tensor. It has no row for a label that was left out, or of a column that is no mode.

**Fix.** The readers of files and of datasets count the riders of a filter's labels (`tensor/labelling/filtered_users.py`). Showing every typed label would have published one rider's address in `station!=...`.

**What the first fix got wrong,** as independent testing of the fix (model-run) found.

- It took the longest mode for riders, as the rule for modes does. With the modes station, destination and hour, one card's destinations counted as people, and its home address in `stop!=...` reached a stripped copy. Only a mode that is named as riders counts now.
- A dataset's own filters stayed withheld, so a warm start on files from such a copy was refused. An add now records which of its filters' labels were common, and nothing of their riders.

**Cost.** Each rider sets one of 64 bits, so the count can be low: a label with ten to about a dozen riders may still be withheld. Such a filter hashes up to 4,096 labels in each batch. It stays withheld unless the longest mode is named `card` or `rider`.

**Test.** `test_unless_many_riders_use_it`, `test_one_riders_many_destinations_do_not_show_a_filters_label` and `test_a_datasets_own_filter_is_shown_if_many_riders_use_its_label` in `tests/cli/test_rare_labels.py`.
