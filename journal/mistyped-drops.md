# Guards against a mistyped drop

**The problem.** `dataset drop --before 2052-03-10`, a slip for 2025, took every row. The date could only rise, so later adds succeeded and stored nothing, and their files were noted as added.

`protocol/core/drops.py` has the rules, as pure functions.

| Rule | Why this form |
|---|---|
| A date after the last day is refused, even with `--yes`. | It can only empty the dataset, and `dataset delete` does that. |
| Over seven days and over half need `--yes`. | One misdated row in the future defeats the first rule. |
| The days of the same add count among those that are kept. | Judged by the stored days alone, a weekly job of eight weeks would stop after four missed runs. |
| An add that would leave no row because of an earlier drop is refused. | It used to succeed. |

The days of an add are known only once its rows are read, so the guard runs before the commit. A plain drop is also judged before it writes. A first version did that too where two columns have dates, and hid the question of `--dated-by` behind "after its last day". That question now comes first.

**Recovery** is now [`--refill`](taking-a-drop-back.md). Until `94699a4e` it was this. An earlier date replaces the stored one only if no row is left, or, with `--yes`, if the stored date is yet to come. Letting any earlier date win would break D4 whenever an old command is repeated. Lowering the date is not enough, since the next add would skip every file as known. So the dataset forgets its files, and keeps its columns, options and erasures. A slip into the past that has left misdated rows is not recognized: such a dataset must be begun again.

**Dry runs** make the next version and do not commit it. An estimate from the record would have been quicker, but it cannot count an erasure's rows or foresee its refusals.

**Tests.** `tests/cli/test_drop_guards.py`, and `tests/upgrade/test_mistyped_drop.py` for a dataset that `fe49e0b7` has shut. The simulator's checker complains of any drop that leaves no row.

## Cases that the manual leaves out

- A drop is refused if its date is after the dataset's last day. The weekly schedule never needs `--yes`, because the days that a refresh adds count among those that stay.
