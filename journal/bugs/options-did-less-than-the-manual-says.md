# Four options did less than the manual says

Status: fixed.
Cases: loader-12, loader-14, loader-18, loader-19

Found by independent testing of the loader (model-run). Each needed a less usual layout.

| How it showed | Cause | Fix |
|---|---|---|
| `--allow-overlap` did not admit equal files, or one name in two formats | Those checks asked only for a key | They ask for either, and their messages name the option |
| `--day-starts` moved no weekday in `date:weekday,date+time:hour` | The first mode has no time | Refused, with the words `date+time:weekday`. Moving it would be a guess, since the column may be the service day. |
| `--exact-labels` trimmed CSV cells | The parser trimmed every column | Columns that are only labels keep their padding, from the seventh edition |
| `--exact-labels` fitted bytes that are not UTF-8, and `inspect` crashed | Only tidying checked them | They are checked by themselves |

**What failed.** The first fix also admitted `a.csv.gz` beside `a.csv`, which an older test forbids. That stays refused.

**Tests.** `tests/tensor/test_options_as_stated.py`. The last costs one pass over the distinct words, under that option only.
