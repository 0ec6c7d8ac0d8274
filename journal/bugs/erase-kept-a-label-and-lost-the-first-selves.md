# `erase` kept a rider's label, and lost the first selves

Status: fixed.

Found by independent testing (model-run), by comparing a result's files before and after.

| What happened | Cause | Fix |
|---|---|---|
| The label stayed in `result.json`, if `--unknown` had named the rider | That list is compressed, so a search for the text did not show it | Its rows go too. If none is left, the list is as after `strip`. |
| `previous/*%first.parquet` vanished, so a drift under way was forgotten | The copy knew only the warm start's factors | They are copied, without the rider |
| Of Python's lists for `card` and `Card`, only the last was erased | One replaced the other under the lowered name | They are joined |

**Tests.** One for each, in `tests/cli/test_erase.py`.
