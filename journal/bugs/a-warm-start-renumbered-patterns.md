# A warm start gave a pattern that was still there another component's number

Status: fixed.
Cases: analyst-12, fits-8

Found by independent testing of the analyst's figures and of the fits (model-run). After a week with a new fare, the earlier c23 was
c8 with a cosine of 0.99, and the report called both different patterns. With a mode of dates under `gaussian` or `huber`, 12 of 12 components moved.

**Cause.** Each trial was numbered after its parent, which from the second generation on is another trial. A pattern that one generation lost and a later one found
took whichever number was free, and training could move patterns again. The likeness was also a product over all modes, so a mode of new dates made it 0 for every pair.

**Fix.** The numbers are decided once, where the order of a cold result is: at the export. `protocol/access/numbering.py` fetches the version's short modes and the rows that the job
started from, and `model/search/numbering.py` pairs the most alike first. The search no longer numbers anything.

- A mode is left out if the share of its values under known labels is at most half of the best mode's. "All new" was too narrow: two weeks that share one day would be matched by that day.
- A cosine counts as at least 0.001, so a pattern whose fare has been replaced is still told by its stations.
- Cosines are rounded to nine places, so that equal ones pair in order.

Matching at each save, with the order in the manifest, was considered and not built. It would make every save wait for the warm start's file, and change a stored format.

**Tests.** `tests/cli/test_kept_numbers.py`, of which three of the four cases fail without the fix (the one with a shared day passes either way), and `tests/model/test_numbering.py`.
The simulator's checker took a warm export to be in the center's order. It now checks the exported order against likenesses of its own (`checkers/numbers.py`).
Three in-process tests read the center's columns, and now read them as exported, with the same thresholds. On the real programs: 0 patterns moved in 6 warm starts, from 7 in 2; and 0 of 12.

**Cost.** The export of a warm start fetches the short modes and the earlier rows once more, before it writes anything, and so needs them even with `--omit`. It was not timed.
A warm job that an earlier release left on a cluster now exports with the right numbers, which may differ from those of an export made then.

**Left.** Only the short modes are compared. Two patterns that differ only in their dates and their riders cannot be told apart in another week.
