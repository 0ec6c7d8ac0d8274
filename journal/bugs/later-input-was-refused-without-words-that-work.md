# Later input was refused without words that work

Status: fixed.
Cases: none

Found by independent testing of the clients (model-run). e85b66e took the first two.

- `anomalies`, `assign` and `expected --beside` refused taps with a column like `rides_left`, which the fit's input had lacked.
- With modes `time:hour-of-week,issued:month`, they refused `--since` and asked for a `--dated-by` that they do not have.
- After a fit in memory, a `.tns` file with indices from 0 was told to have indices from 0.

**Cause.** The first two are questions for a fit, and were put to later input too. The third took the format's default for what the file has.

**Fix.** A result that counted rows settles the question if the later rows are single events: they have exact times, and do not seem grouped. Other input is still refused, since it may be a table of counts. A later period goes by the column of the result's own dates, if that alone gives hours. The third refusal names a form that is read.

**Tests.** `tests/cli/test_later_feeds.py`.

**Cost.** Later events with a true count, such as `passengers`, count 1 each, as the fit's did.
