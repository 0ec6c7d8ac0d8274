# A person's name that ten riders share is shown in a column called `station`

Status: what is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).
Cases: none

**Found by** the work on [shared telephone numbers](numbers-that-many-riders-share-are-shown.md) (model-run).

**Why no fix is possible.** In one file, a hundred riders use the station Victoria Park. In another, the column `station` holds drivers by mistake, and the same hundred ride with Victoria Park. The files are equal byte for byte, and so are the commands. A default that shows the first shows the second. The same holds for stop 4711 and staff number 4711.

**Tried.** The rule on long numbers hides all five spellings of telephone numbers in its test, and not this name. Hiding `@` would catch a shared e-mail address, and also `Main St @ 5th Ave`. Telling those apart is [the list of patterns](ids-in-reports.md) again. An address of fewer than ten riders is hidden.

**Tests.** `test_only_its_column_tells_whether_a_name_that_many_riders_share_is_a_persons` in `tests/cli/test_rare_labels.py`.
