# Later input was refused without words that work

Status: fixed.
Cases: none

Found by independent testing of the clients (model-run). e85b66e took the first two.

- `anomalies`, `assign` and `expected --beside` refused taps with a column like `rides_left`, which the fit's input had lacked.
- With modes `time:hour-of-week,issued:month`, they refused `--since` and asked for a `--dated-by` that they do not have.
- After a fit in memory, a `.tns` file with indices from 0 was told to have indices from 0.

**Cause.** The first two are questions for a fit, and were put to later input too. The third took the format's default for what the file has.

**Fix.** The first refusal stays, and names three remedies that work: to rename the column, to remove it, or to fit with `--count-rows`. A later period goes by the column of the result's own dates, if that alone gives hours. The third refusal names a form that is read.

**What failed.** We took later rows for single events if they had exact times and did not seem grouped. Independent testing of datasets (model-run) grouped taps by card, station and hour, with each group's first time and `n_taps`. `assign` counted 19,270 of 63,000, and `anomalies` missed a tripling. Such rows differ from taps with `rides_left` only in a name, so we undid it.

**Tests.** `tests/cli/test_later_feeds.py`.

**Cost.** A feed that gains a column like `rides_left` is refused until one of those steps is taken. e85b66e took it.
