# A late file beat an archived correction

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** `taps-03-05.csv` moved to `archive/`, and `taps-03-03.csv` came late. None of 50 corrections was left, and nothing was asked. e85b66e kept them.

**Cause.** The [question about moves](../../docs/datasets.md#corrections) was asked only if the winner was a stored file.

**Fix.** A new winner is held against that path of the loser, present or former, which lies nearest to it. If that sorts after it, the add is refused. Asking about every former path would refuse each correction once a feed has moved.

**Test.** `test_a_late_file_beats_no_archived_correction_unasked`.

**Cost.** One more question. [Two cases are left](some-moves-still-take-back-corrections.md).
