# A superseded coordinator could fix an old version's files

Status: fixed. `fe49e0b7` has it.
Cases: none

**Found by** reading the code (model-run), and [listed as a lead](../checking-the-datasets-fixes.md#leads).

**How it shows.** A coordinator reads version 1 of a dataset, and its write of the job's list of files is delayed. Its successor finds no list, pins version 3, and writes that version's options. Then the first list lands, and stands. In the simulator the job stalled for good, and advised unloading a sound week, since the pin no longer kept version 1's files. Had the files still been there, it would by the code have fitted version 1's rows with version 3's outages and closed dates, against D2.

**Cause.** The pin and the options are in the job's record, which the epoch fences. The list has a key of its own, where the first write stood.

**Fix.** The pin and the list both name the epoch that chose the version. A list from an earlier epoch than the pin's is void: readers do not see it, and the next write replaces it.

**Not taken.** Never raising the pin would keep the files, but not the options. Comparing versions would miss a list that lands between a successor's pin and its options.

**Tests.** `tests/simulation/test_late_inputs.py`, with a successor that lives and one that dies. Both failed before the fix.
