# A key's time missed its correction, or met another row

Status: fixed.
Cases: loader-3, loader-15

Found by independent testing of the loader (model-run). The repeated autumn hour was in the project's records.

| How it showed | Cause | Fix |
|---|---|---|
| TIME in microseconds matched neither nanoseconds nor CSV: 101,998 taps for 99,998 | It was cast to text | A key's time of day is an instant |
| Under `--time-format`, another offset or case missed | Likewise | Likewise |
| 5 of 840 hourly rows were lost in spring | A skipped local time became a neighbouring hour's instant | Its highest bit is flipped, so it equals only itself |
| A local time in the repeated hour superseded one of two zoned rows | Either instant was taken | Refused if both kinds of time occur in that quarter hour, and a key has both instants |
| A correction without its seconds counted twice | It is another instant | Refused if batches differ in precision, and a cut key meets a finer one |

The first three change keys, so they hold from the readers' seventh edition. Earlier jobs and datasets keep theirs; there a time of day in two units is searched for as a second spelling.

**Tests.** `tests/tensor/test_respelled_keys.py`.

**Cost.** Reading with a timestamp in the key and `--timezone` took 156 to 158 ns a row, against 110 to 118. [One search for two spellings](../one-search-for-two-spellings.md) has the design and its cost.
