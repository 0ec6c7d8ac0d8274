# A process that was paused within a write held up a local cluster

Status: fixed.
Cases: none; the project's records had it from a review of assumptions

**How it showed.** No version was saved and no leader replaced until the process was resumed or ended. Nothing was lost. A leader holds the lock at 0.018% of moments (`experiments/paused_writer.py`).

**Cause.** Every node and client writes the one SQLite file, and its write lock cannot be taken from a live process.

**Fix.** `sqlite_files.py`. The lock cannot be taken, but the file can be left. A writer that has waited 10 s, in which nobody committed, seals the file with an empty marker. Whoever finds it sealed copies it, which needs only a read, and the first copy to be linked is the next generation. Every read and write looks for the seal *after* it has ended, and is told to nobody if it is there. So the copy has all that anybody was told of, and the paused write, when it ends, "may have landed".

| Not taken | Why |
|---|---|
| Resume or kill the lock's holder | It may be a user's notebook, stopped in a debugger. |
| Resume the holder for a moment, and stop it again | If its user resumes it in between, it stays stopped for good. No signal moves a process that a debugger or a frozen cgroup holds. |
| Write through one process that users do not pause | That process is then the single point that can be paused, and a stopped cluster's ledger still needs direct writes. |
| A file for each revision, claimed by `link` | It is a new store, with a migration of every local cluster. The generations use the same idea, but only after the fault. |
| Rename the copy over the file | SQLite finds its log by name, so the paused process would write into the new file's log. |

We first left this open, having seen only the first four.

**Test.** `tests/cluster/test_paused_writer.py`: a held lock in four generations, a write that ends after the copy, a process that ends after sealing, four processes that must agree on one history across some 30 generations, and a real cluster that fits a job beside a held lock and then starts again.

**Cost.** Three `stat` calls for each operation, not timed. The cluster stands still for 10 s first. Without room for four times the ledger, it waits as before, since a sealed file without a copy could not be read. Afterwards `ledger.sqlite` is empty and the ledger is in `ledger.sqlite.1`, so an earlier release cannot open that cluster, which it would refuse anyway.
