# Cents in a column called `count` are taken for counts

Status: what is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).
Cases: none

**Found by** a review of this journal (model-run). With 250 in every row, `anomalies` listed 140 cells of an ordinary week. `--value-is amount` says what they are.

**Why no rule can tell.** A row with 250 in a column `count` may be one tap of 250 cents, or a gate's 250 taps. The file and the command are the same. If that row is missing next week, it is chance in the first case and an outage in the second. The column's name is the user's only word on it, and [any other name is refused until the user says](anomalies-takes-cents-for-counts.md).

**Tests.** `test_cents_in_a_column_called_count_give_no_anomalies_once_they_are_declared` in `tests/cli/test_what_input_cannot_tell.py`.
