# `resume --lose-history` did nothing before a node had noticed the loss

Status: fixed.
Cases: `consent_is_dropped --late`

**Found by** independent testing of the fix (model-run).

**How it showed.** The only ledger host was restored, and the command was run before the workers started. It said that the ledger had resumed. The workers then noticed the loss, and jobs stalled with the advice to run it again.

**Cause.** A consent was recorded only if a loss was on record, or the command had to start the ledger.

**Fix.** `--lose-history` always records a consent, with the datasets' versions and the `keep-files` of that moment. It takes effect once a loss is known too, in either order: those versions count as restored, and that `keep-files` ends. On a whole ledger it changes nothing, so a running backup goes on.

**A wrong guess.** We had feared that a node which was off would take the consent for one to a later loss. But a ledger that still has that consent has all that the node remembers, so the node sees no loss.

**Tests.** Those of consents in `tests/cluster/test_after_ledger_damage.py`.
