# A pandas Series was refused as a later week's input

Status: fixed.
Cases: none

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** After a week from a file with a column `count`, a warm start or `assign` with `value_counts()` failed: "no column is named 'count'". So did a Series followed by its own CSV file. b34adea read both.

**Cause.** Every Series was renamed `value`, and later commands now inherit the column of values by name.

**Fix.** A Series that is named `count` keeps that name, and its file's metadata says which column is the value. That holds whichever name was inherited, so results of earlier releases, which all say `value`, go on working.

**Wrong guess.** At first every Series kept its name. A test of that fix (model-run) fitted `groupby(...)["card"].count()`, which pandas names `card`, and the next week's warm start on raw taps summed the cards' numbers: 2,020,029,388 for 20,000 taps.

**Cost.** `value` in `result.json` is `count` for such a Series. After one of another name, a file needs its column called `value`, or `--value`.

**Tests.** `tests/cli/test_cells_in_memory.py`: `test_a_series_is_the_value_of_a_later_week_whatever_its_name`.
