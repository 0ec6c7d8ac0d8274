# Labels were hidden before they were summed

Status: fixed, but for the cases under "Open".
Cases: analyst-2, -3, -9, -14, -16, -18, gateway-10a, t2-3, t2-7, t2-10

**Found by** model-run tests of 94699a4e.

| How it showed | Cause | Fix |
|---|---|---|
| A district with a renamed station read +57% for 0%, and one with a new station -2% for +34%. | A label that could not be named was left out of its group. | Groups have all their labels. `shown_changes.py` then judges each row, for the table and the report. |
| A station with three test taps in the week before was missing, without a word. | The note went by another rule than the rows did. | One function gives the rows, the note and a row `(withheld)`. |
| A window gave the count of a station's only rider of one week. | Riders were counted over both sides together. | [Each side needs its own ten](../ten-riders-on-each-side.md). |
| `expected --by district --beside` lacked a new station's taps. | They were dropped with the labels that the model lacks. | They count with their group. |
| A copy's `expected` by district was too low, and its `anomalies` listed a rise in an unchanged week. | Both summed over a mode that lacks withheld labels. | `expected` has a last row and a note. `Sums.table` prefers a table that has all rows, and `anomalies` takes no other. |
| `007` and `7`, or `0` and `False`, were two rows, one vanished and one new. | The earlier sums were joined by their exact text. | The export respells them by the warm start's own rule. |
| `changes --public`, and `--lookup` of `anomalies` and `expected`, did nothing. | They were not passed on. | They are. |

**What failed.** A row for the rest is itself one rider's count if one label is withheld, so the least busy labels join it. Naming the withheld labels that changed broke an older test, in which the label was an address that had only just gained riders. Such a label is not named.

**Cost.** A table with a rare label loses a common one too. A district less its shown stations gives its withheld ones: that two exact sums can differ by one rider is a stated limit, and a fit by district gave as much before.

**Open.** In the table of a copy that lacks labels, the row for the rest has no figures. `expected --beside` still only notes the taps of a label or a group that the result lacks altogether. `assign` has no `--lookup`.

**Test.** `tests/cli/test_random_quarters.py` and `tests/cli/test_what_is_compared.py`.
