# The dashboard has no time left for a weekly job whose last run was deleted

Status: open.
Cases: none

**Found by** independent testing (model-run). The page says why it cannot tell, and shows no wrong figure.

**Cause.** The estimate needs an earlier job of the same name, submitter and modes, and [`delete` removes those](delete-left-names-in-the-ledger.md).

**No fix was built.** A digest of them in the ledger could be guessed. The dashboard could remember jobs itself, but it looks only when it is asked, and a script deletes its job within seconds of the end.

**Test.** An expected failure in `tests/cli/test_open_figures.py`.
