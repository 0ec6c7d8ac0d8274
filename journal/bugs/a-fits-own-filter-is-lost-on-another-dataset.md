# A fit's own filter is lost on another dataset

Status: fixed. `e85b66e` does not have it.

Found by independent testing of the later fixes (model-run). A dataset was added with `--where fare=pass`, and fitted with the same filter. A warm start on an unfiltered dataset then had 6,000 taps for 3,030, with status 0. `score` and `anomalies` read all rows too.

**Cause.** `options_of_job` drops a filter that equals the dataset's, so the result records it only as the dataset's. Since [those hold for no other dataset](../whose-options-hold.md), it is lost.

**Fix.** A result lists every filter that its fit was given, and apart from them every filter of its dataset. The job notes only the numbers of those that it repeated, so no label lies in the ledger twice. It cannot simply apply them again, since their column need not be stored.
The opposite loss had the same cause: a dataset's filter of times was recorded only as the fit's own.

**Tests.** `tests/cli/test_inherited_options.py`. `tests/cli/test_whose_options_hold.py` draws filters and outages for an add, a fit and a later command. It holds warm starts, `verify`, `expected`, `assign` and `anomalies`, on the same dataset, another one and files, against rows that pandas chose.
That found two faults of the new [`--where` for later input](a-cleaned-export-was-refused.md). Both took a filter's number in one list for its number in another.
