# `--order COLUMN` kept the stale row for some times

**Found** by a model-run test of 94699a4e: cases native-4a to 4c and native-5. Every correction lost, in files and in datasets, and nothing was said.

| Trigger | Cause |
|---|---|
| A time before 1824 or after 2262, such as SQL Server's 1753-01-01 | The order reused the key's nanoseconds, which wrap around. For a key only equality counts. |
| A time that the clocks skipped, under `--timezone` | The key marks those by turning the sign bit. The order turned it back, and the time then overlapped the hour after the change. |
| Times of digits, such as `31032025230000`, with `--time-format` | Any column of digits was taken for whole numbers. |

**The fix.** The order has its own function, `timestamps.in_order`. It gives nanoseconds from 1678 to 2261, as datasets have stored them, and milliseconds beyond. Skipped times share the last millisecond before the change, in their order. A column of digits is read as times if its sampled cells all fit `--time-format`, unless that format sorts as its numbers do. That exception keeps datasets going that stored `20250331230000` as a number.

**What stays.** A cell that an earlier release wrapped is stored as another time. For whole seconds the wrap could be undone, since 2^63 leaves a telltale fraction. I left that out: such a dataset has also lost the corrections that it never stored, so it must be begun again anyway. The changelog says so.

**What failed.** A new tester showed that `250331230000` fits `%d%m%y%H%M%S` by chance, so my first fix misread a stamp that had been right. Digits that fit both ways are now refused, but for datasets that have them as numbers.

**A wrong guess.** I took it that a later add's column was not held against the dataset's, since `for_adding` does not do it, and wrote that check. Its test showed that the add already refuses.

**Tests.** `test_any_later_time_is_greater`, `test_times_of_digits_go_by_their_format` and the spelling "far times" in `tests/cli/test_order_of_files.py`
