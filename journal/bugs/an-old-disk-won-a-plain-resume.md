# A disk from before a restore won a plain `resume`, and the jobs since the restore were lost

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** All hosts had been restored. Later one got its earlier disk back, while another was down. `status` advised `resume` without `--lose-history`, the old disk had the longest log, and a converged job was gone.

**Cause.** A disk counted as superseded only if most of *all* hosts had seen its host vote with another. With one of three silent that can never be, so the one witness was ignored.

**Fix.** While hosts are silent, one witness makes a disk *disputed*. It is then neither the heir, nor a witness that nothing is lost. One witness cannot make it superseded, because the disks on either side of a restore accuse each other alike. So both are disputed, nobody resumes, and `status` says to start the missing host or to stop the one whose disk is out of date.

**The first fix was short.** In the tester's script the third host then returned, and the ledger still waited: the superseded log had committed more entries than the others, which counted as history that they lack. What a superseded disk has committed no longer counts. It was already ignored while the others served.

**Test.** `tests/cluster/test_ledger_seats.py`: `a_disk_from_before_a_restore...` and `a_long_log_from_before_a_restore...`.

**Cost.** With an old disk on one host and another host down, the ledger waits for the operator.
