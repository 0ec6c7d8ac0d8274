# A process that is paused within a write holds up a local cluster

Status: open.
Cases: none; the project's records had it from a review of assumptions

**How it shows.** No version is saved and no leader is replaced until the process is resumed or ends. Nothing is lost. A leader holds the lock at 0.018% of moments (`experiments/paused_writer.py`).

**Cause.** Every node and client writes the one SQLite file, and its write lock cannot be taken from a live process.

**Options, none of them built.**

| Option | Why not |
|---|---|
| Resume or kill the lock's holder | It may be a user's notebook, stopped in a debugger. |
| Resume the holder for a moment, and stop it again | If its user resumes it in between, it stays stopped for good. No signal moves a process that a debugger or a frozen cgroup holds. |
| Write through one process that users do not pause | That process is then the single point that can be paused, and a stopped cluster's ledger still needs direct writes. |
| A file for each revision, claimed by `link` | It has no lock, and would be a real fix. It is a new store, with its own rules for durability, clean-up and full disks, and a migration of every local cluster. That risks losing jobs, to end a wait that loses none. |

**Test.** `tests/cluster/test_paused_writer.py`, expected to fail.
