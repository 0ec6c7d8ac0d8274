# After the ledger went back, nothing could remove the files of the jobs that it had lost

Status: fixed.
Cases: restore-12

**Found by** independent testing of restores (model-run).

**How it showed.** Labels stayed on every disk, and `delete` said `there is no job`.

**Cause.** The leader said nothing of a job without a record, to nodes or to anyone else.

**Fix.** It notes the jobs that nodes ask about. `status` names those without a record, and `delete` writes the record of a deleted job for one. They are not deleted unasked, since a later log or backup may bring them back. The case's other half, a drain that never ended, is in [safe to stop](safe-to-stop-was-said-too-soon.md).

**Test.** `the_files_of_a_job_that_the_ledger_lost_are_kept_named_and_can_be_deleted` in `tests/simulation/test_going_back.py`.

## The note advised deleting another cluster's job

Independent testing of the operator's tools (model-run) started a machine on another cluster's data directory. `status` said that the ledger had lost that cluster's job, and advised `delete`, which would have removed the machine's copies. The leader knows only that the job is unknown, so the note now says that, names both causes, and advises `delete` only after a ledger has gone back. `tests/simulation/test_going_back.py` checks the words. A node's folder does not name its cluster, so such a machine still joins; it deletes nothing unasked.
