# A row that `strip` withheld read as a change

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run) for [long numbers](numbers-that-many-riders-share-are-shown.md). A copy lacked the fare `Student 2024/2025`. `anomalies` of an alike week listed it with 15,077 taps against 0, `track` said that the copy had drifted from its own original, and a warm start called a withheld stop new.

**Cause.** An absent row was taken for zeros. That had done little harm while only rare labels were withheld.

| Option | Outcome |
|---|---|
| Show long numbers again | It publishes shared telephone numbers. |
| Compare no label that the copy lacks, as for [a dark one](a-stripped-copy-forgets-a-dark-station.md) | Not built. One rare depot would hide every new station. |
| Record the withheld rows' part of each component | Chosen. It tells no more than the columns' sums do. |

**Fix.** `anomalies`, `track` and a warm start leave out a label that the copy lacks, unless its share is over four times that of all withheld rows. The rest is compared as shares of what is left.

**Cost.** Beside a busy withheld label, one that is really new is not judged either. `anomalies` says how much of the input that is. `expected` still has no row for a withheld label.

**Tests.** `tests/cli/test_withheld_rows.py`.
