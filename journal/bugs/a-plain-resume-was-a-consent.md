# A plain `cluster resume` counted as consent to lost history

Status: fixed.

**Found by** independent testing of the ledger (model-run).

**How it showed.** Two of three ledger hosts without nodes were restored from an older backup. The operator ran the `resume` that `status` advised, and then started the workers. They missed the rollback, and confirmed adds were gone without a stall.

**Cause.** Every `resume` that started the ledger recorded a consent. Two restored hosts look like a sound majority, so none had been asked for.

**Fix.** [Only `--lose-history` records one](an-early-consent-to-lost-history-is-dropped.md). The workers now stall the cluster, and the third host's log can still be put back.

**Test.** `test_a_plain_resume_is_no_consent` in `tests/cluster/test_after_ledger_damage.py`. The case was also run on five real machines' processes, with and without the option.
