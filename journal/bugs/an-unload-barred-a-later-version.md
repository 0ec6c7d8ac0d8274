# An unload after `--lose-history` bars a later, whole version

Status: open.
Cases: a lead

**Found by** independent testing (model-run), which saw a stalled add advise `unload` while most machines were still away, and read the rest in the code. It has not been shown on real processes.

**Cause.** The ledger has gone back to a version whose files are gone. Absent machines have a later one, which would be taken up at their return. An unload makes another version from the old one, and `saved_records.later` takes up only a record that comes from the ledger's.

**What is left to try.** After a rollback, refuse an unload until every holder has listed its disk or been removed. Until then, start all machines first.

**Test.** `test_an_unload_while_machines_are_away_does_not_bar_their_later_version` is expected to fail. It writes the unload's version directly, so a fix that refuses the job needs it to submit one.
