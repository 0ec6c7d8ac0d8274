# An add's second epoch forgot its plan

Status: fixed.
Cases: review-2, review-10

**Found by** a design review (model-run).

**How it showed.** On five nodes, with no fault, cards in capitals doubled every rider: 600 for 300. After a drop, 64 cards of the dropped week stayed on the disks.

**Cause.** Only the epoch that listed the files entered their sample of labels in the notes. An add that gets some of the nodes always takes two epochs, so on a large cluster the sample was stale or absent. The new times of touched files were lost likewise, so they were hashed again every night.

**Fix.** The listing writes the whole plan to the ledger, and every epoch, the first too, works from what it reads back. The sample is gone: see [one verdict](../one-verdict-for-adds-and-fits.md). An older dataset's sample goes with its next change.

**Test.** `tests/cli/test_add_verdicts.py`, on five nodes. Its test of cards passed as soon as the readers reported case among their signs, which came first. `test_no_stored_file_spells_out_an_erased_rider` had asserted that the notes hold a label before the erasure, and now asserts that they never do.

**Cost.** One more read of the ledger in an add's first epoch.
