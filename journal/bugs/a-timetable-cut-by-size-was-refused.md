# A timetable in parts that were cut by size was refused as copies

Status: fixed.
Cases: none

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** A week of scheduled calls, with no row twice, was written 10,000 rows a file and fitted by route, stop and hour. It was refused, because a Thursday's entries were those that another file began with on Saturday.
So was one pandas frame of 10.1 million rows, for two files that the user had never made. b34adea read both: the [search for shared rows](shared-rows-counted-twice.md) brought this in.

**Cause.** A match was ruled out only if the landmark's date occurred nowhere in the piece. A part that is cut within a day always ends with the next part's first date.
A table in memory is cut into files of 10 million rows, which were then searched for each other.

**Fix.** An undated landmark keeps the keys of its first and last row. A window counts only if a row of the batch has one of those keys together with that row's other cells. The files of a table in memory are numbered in their metadata, and have no landmarks.

**Wrong guess.** Looking for the date among the matched rows would be simpler. But a part that begins just before midnight matches the night before, whose rows have its first date too.

The first fix judged each column by itself, and the same tester broke it with two trips an hour: one row had the date, and another the trip.

**Cost.** A real copy is no longer found if an unfitted cell was changed in both of those rows; it was found before if the old cell occurred anywhere in the piece.

**Tests.** `tests/tensor/test_shared_rows.py`: `test_a_timetable_that_is_cut_by_size_shares_no_rows`, and the two after it.
