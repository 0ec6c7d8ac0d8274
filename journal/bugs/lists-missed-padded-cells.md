# Under `--exact-labels`, no list matched a padded cell

Status: fixed.
Cases: none

**Found by** independent testing of the upgrade (model-run).

**How it showed.** With a CSV export of `CHAR(12)` columns, a warm start brought back the cards of its inherited `--leave-out`, and `erase` said that a result held none of 25 riders that it held. Fits refused such lists and outages as misspelled. e85b66e matched them all.

**Cause.** [Cells now keep their padding](options-did-less-than-the-manual-says.md), but lists are still trimmed, and earlier results have only hashes of the trimmed labels.

**Fix.** A listed label also names its padded cells, in filters, outages and both erasures.

**Not taken.** Keeping the lists' padding would not help inherited lists, nor a list that is typed without it.

**Test.** `tests/cli/test_padded_labels.py`.

**Cost.** No list can take `A` and spare a padded `A`.
