# `resume --lose-history` does nothing before a node has noticed the loss

Status: open.
Cases: `consent_is_dropped --late`

**Found by** independent testing of the fix (model-run).

**How it shows.** The only ledger host is restored, and the command is run before the workers start. It says that the ledger has resumed. The workers then notice the loss, and jobs stall with the advice to run it again.

**Cause.** A consent is recorded only if a loss is on record, or the command had to start the ledger.

**No fix was built.** Recording it always was weighed. On a whole ledger that would mark every dataset as restored and end `keep-files` under a running backup. A node that was off meanwhile would also take it for consent to a later loss.

**Test.** A strict expected failure in `tests/cluster/test_after_ledger_damage.py`.
