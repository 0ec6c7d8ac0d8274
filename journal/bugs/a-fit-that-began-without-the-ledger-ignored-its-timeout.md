# A `fit --cluster` that began while the ledger had no majority ignored `--stall-timeout`

Status: fixed.
Cases: the sibling of a later find

**Found by** looking for the mistake of [`wait` and `export`](no-stall-showed-without-the-ledgers-majority.md) in the other commands that take the option: `fit`, and `assign` through it.

**Cause.** The submission has the ledger's fixed patience, and came before anything that counts the stall.

**Fix.** `fit` first waits for an answer from the ledger, for as long as the option says, and then ends as stalled. The submission itself is not repeated, since that could queue a job twice. An outage [in the middle of a submission](an-outage-during-a-submission-ignored-the-timeout.md) was fixed later.

**Test.** `tests/cli/test_fit_without_the_ledger.py`; both failed before the fix.

**Cost.** One reading of the ledger for each fit on a standing cluster.
