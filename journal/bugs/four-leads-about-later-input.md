# Four leads about later input

**Found** by a model-run tester of the fixes of `94699a4e`, once each and without a script.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An inherited `--count-rows` counted the rows of a later table of counts: 5,658 for 6,000. | The word was about one column, and was handed on for all. | A result records the columns that it set aside, and a dataset has them. Another column is treated as if nothing had been said. | `count_rows_holds_only` in `tests/cli/test_inherited_options.py` |
| `predict` gave NaN for `TRUE` beside `True`, or a UUID's bytes, which `score` matches. | It had a narrower rule of its own. | A label that is still unknown is matched as another week's is. | `spellings_that_another_week` in `tests/cli/test_predict_labels.py` |
| A lookup by a column of dates, or a pair with one, was refused on a dataset. | A dataset stores dates as times, and only labels could be looked up. | Dates are looked up as ISO text, also from Parquet. | `dates_can_be_looked_up` in `tests/cli/test_derived_columns.py` |
| `assign` with outages gave a `count` of 5,966 for 5,542 taps. | None in the code. Its counts include what outages hid, as the result's own do, and a test demands that. | The manual says so. | |

**Wrong guess.** I first scaled the assigned counts to what was observed, and only then met that test.

**Cost.** The first unknown text that `predict` meets makes it read a mode's labels once more. That was not timed.

**What stays.** If the input had no unused column, the word can only mean later ones, and holds for all. A result of an earlier release hands `--count-rows` on for every column, and so does a first `refresh` to the dataset that it begins. A dataset's calendar must have ISO dates, however its files wrote them.
