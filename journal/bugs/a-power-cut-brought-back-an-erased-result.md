# A power cut brought back the result that `erase` had replaced

Status: fixed.
Cases: none

**Found by** independent testing of the core (model-run), with a disk that loses unsynced writes.

**How it showed.** After `erase` and a power cut, a hidden folder beside the result had the rider's row.

**Cause.** The parent folder was synced before the earlier result was removed, and not after.

**Fix.** Whatever replaces a result syncs the parent again at the end. So does an `erase` that only removes what an interrupted command left.

**Test.** `tests/cli/test_erase_synced.py`.
