# A warm start, `assign` and `anomalies` dropped options that they were to inherit

Status: fixed.
Cases: input-6, analyst-4, analyst-7, analyst-15

**Found by** independent testing of the readers and of the analyst's figures (model-run). A list for `station` lifted the inherited list of staff cards, in that week and every later one. Repeating the result's own `--modes`, as the weekly script does, dropped its `--value`, so that the report said "9% fewer taps". A week whose `count` column had been renamed was counted by rows.

**Cause.** Inheritance was decided in three places. `continued` took the modes and the value, but the value only if no modes were given. `reading_as` took the rest, with all lists as one option. `Summary.reading`, for `assign` and `anomalies`, took the option `value`, which is null where the column was found by its name.

**Fix.** `Summary.reading` says how the result was read, with the column that was really used. `reading_as` alone lays the given options over that, and lists mode by mode.

Two more of the kind turned up on the way:

- `--columns`, `--first-index` and `--shape` were dropped if week 1 had found its modes by itself and week 2 named the same ones. Modes that equal the result's now count as the same.
- In Python, `drop_incomplete=False` was taken for "not given", because the command line passed every absent switch as False. It now leaves them out.

**Test.** tests/cli/test_options_take_effect.py, from `test_lists_add_to_the_earlier_ones` to `test_a_switch_is_inherited_unless_it_is_turned_off`.

**Cost.** Raw rows after an aggregated week are now refused. A warm start can say `--count-rows`; `assign` and `anomalies` have no such option, so their input needs the column. We could not tell that week from one whose column was renamed without a guess.
