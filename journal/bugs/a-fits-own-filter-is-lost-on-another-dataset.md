# A fit's own filter is lost on another dataset

Status: open. `e85b66e` does not have it. No fix has been tried.

Found by independent testing of the later fixes (model-run). A dataset was added with `--where fare=pass`, and fitted with the same filter. A warm start on an unfiltered dataset then had 6,000 taps for 3,030, with status 0. `score` and `anomalies` read all rows too.

**Cause.** `options_of_job` drops a filter that equals the dataset's, so the result records it only as the dataset's. Since [those hold for no other dataset](../whose-options-hold.md), it is lost.

**Test.** An expected failure in `tests/cli/test_open_inherited_options.py`.
