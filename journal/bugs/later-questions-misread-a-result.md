# Questions to a result were answered in another sense than it was fitted in

Status: fixed. Cases: none.

**Found by** independent testing of clients and connectors (model-run).

| How it showed | Cause | Fix |
|---|---|---|
| With `date:weekday,time:hour`, a dark station got 12,423 taps for 13,886; with such a `--where`, 40% too many. | Only modes with the same columns were the outage's time. | Nothing says that `time` is the clock of `date`, so it is refused with the `date+time:` to write. |
| `--per-week` divided the chance of a 1 by four, and each week's row too. | It looked at neither the loss nor `--by`. | Both are refused. |
| `predict` of 00:00 alone took the wrong service day, and `verify --from-parts` failed on such a part. | They judged by their own rows whether the column has times. | The result records it. |
| `predict` gave NaN for a timestamp in another unit. | Labels have the unit's decimals. | Each unit's spelling is tried. |
| `--beside` refused negative values, and it and `inspect` a masked array. | They read as for `poisson`, without `--absent`. | They read as the fit does. [So do the nodes' sums](the-nodes-sums-refused-negative-values.md). |

An integer column of hours beside `date`, or a filter on a column of weekdays' names, is still not known to be the outage's time.

**Tests.** tests/cli/test_later_questions.py.
