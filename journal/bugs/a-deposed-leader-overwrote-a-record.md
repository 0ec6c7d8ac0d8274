# A deposed leader overwrote a record after the ledger went back

Status: fixed.
Cases: none

**Found by** the simulator, when [another change](../labels-in-files.md) shifted the timing of `test_a_job_that_went_back_by_the_operators_word_runs_again`. The ledger was restored under running nodes, and the operator consented. A new leader ran the job again. The former leader then wrote the job's old record over it, so its epoch went from 2 back to 1.

**Cause.** A writer remembers the revision and the value of its last few writes, to spare the next one a read. A ledger that has gone back gives the same revisions to other values. The job's new record happened to have the remembered revision, so the swap succeeded.

**Fix.** A ledger cannot go back without an outage, so a writer forgets those revisions whenever one of its calls fails. A process that makes no call during the whole outage does not notice it. A leader calls twice a second, unless it is paused.

**Test.** `test_a_writer_takes_no_revision_from_before_an_outage_for_its_own` in `tests/simulation/test_going_back.py`.
