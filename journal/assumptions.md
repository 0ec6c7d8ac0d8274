# What the code assumes of other software

Each assumption was held against the documentation named, and against a run where one was possible. Those in bold were wrong, or true
only of the releases that we had tried.

## SQLite

Sources: SQLite's documentation for 3.40.1, the library here, as Debian's `sqlite3-doc` has it: "Write-Ahead Logging", "How To Corrupt
An SQLite Database File", "Invalid UTF Policy", and the pragmas, conflict clause and busy handler. The WAL-reset bug is newer than those pages,
and is known only as other projects quote it.

| Assumed | Found | Now |
|---|---|---|
| Any number of processes may write in WAL mode | **Wrong.** Up to 3.51.2, a checkpoint that starts just after another has emptied the log can race with a commit and lose it (the "WAL-reset bug"). Every node and client ran automatic checkpoints. | A writer may checkpoint only if it got a file lock before its commit, so the log is never empty when a checkpoint starts. Nobody waits for that lock. The race is very rare, and we did not reproduce it. |
| `synchronous=FULL` is needed for durable commits | It differs from `NORMAL` by one sync of the log after each commit | See below |
| Readers never wait for the writer | Holds, but for recovery after a crash, which the busy timeout covers | |
| The file can lie anywhere | **Wrong.** All processes must be on one host, and locks on NFS are unreliable. | `fit` avoids network file systems, and `cluster up` refuses to make a cluster on one. |
| `PRAGMA journal_mode = WAL` works or raises | **Wrong.** It can return the old mode. Our own sync would then have found no log. | The answer is checked. |
| `prefix \|\| x'FF'` bounds a scan | **Not promised.** It is invalid UTF-8, for which the policy is "garbage in, garbage out". It did work. | `substr` |
| The log stays small | **Wrong** while a reader is paused: no checkpoint completes, and the file never shrinks afterwards | `journal_size_limit` |
| Syncing the log makes a commit durable | Holds: the database is synced before the log is reused. That a new log's name is synced is not documented; `strace` shows that it is. | |
| We may open and close the log | Holds. Closing a file drops the process's locks on it, so we never open the database or `-shm` once it is in use. | |
| No connection crosses a `fork` | Holds for nodes, which connect on first use | The Python page says so for a `Cluster`. |

### A writer that is paused

There is one write lock, and a stopped process keeps it. The leader writes twice a second, so pausing it could freeze the ledger,
and then nobody could take over. Nearly all of that window was the fsync.

| Option | |
|---|---|
| A process of its own for the ledger | Moves the weakness to that process, and adds one to supervise |
| One file a revision, made with `link` | No lock at all, but deleting old revisions lets a paused writer win a name twice |
| `NORMAL` for the seat alone | The port would need a second kind of write, and job records would keep the long window |
| `NORMAL`, with our own sync of the log outside the lock | **Chosen** |

A commit is then visible before it is durable, so a reader could report a version that a power loss takes back. Readers therefore
also sync the log, once for each revision that they see.

`python experiments/paused_writer.py FOLDER` found the lock held at 0.35% of 50,000 random moments before, and at 0.018% after
(both run at once, on a busy 32-vCPU AMD EPYC). The window is narrower and still there. etcd has none.

## etcd

Sources: the 3.4 configuration page, `CHANGELOG/README.md`, `isTxnReadonly` in the server, and upstream's threads on TLS 1.3
(13506, 15152, 15436).

| Assumed | Found | Now |
|---|---|---|
| A scan returns everything at once | **Wrong** for 3.4.16: its gateway passes on 4 MiB at most, and our own contract test failed on it. Enough old jobs would have stopped the leader. | Scans go in pages, which halve when an answer is too large. The ledger tests pass on 3.4.16 and 3.4.23. |
| Any release from 3.4 speaks TLS 1.3 | **Wrong.** 3.5 had it only from 3.5.8. 3.5.0 to 3.5.2 can also lose commits on a member that is killed. | `node` refuses those, and anything before 3.4. No 3.5 or 3.6 has been run. |
| A write in the branch not taken sends a transaction through the log | Holds: both branches are classified before the comparison | |
| A request may have 1.5 MiB | Holds; values are limited to 1,000,000 bytes | |
| `--initial-*` flags are ignored on a restart; `1m` is a valid retention | Both hold | |
| Client certificates work through the gateway | Holds while they have no common name to authenticate by, and ours has none | |

## TLS

Source: Python's `ssl` documentation. uvloop's own TLS is used only for the ledger.

| Assumed | Found | Now |
|---|---|---|
| Other programs can verify our certificates | **Wrong** for strict verifiers, and Python's default context is one since 3.13. They had no key identifiers, so a script could not have read the dashboard with `authority.pem`. | Identifiers and the authority's key usage are set, and a test verifies strictly. |
| A server context checks clients | Only with `CERT_REQUIRED`, which is set | |
| Every TLS failure ends only its connection | Holds: all are `SSLError`, which the connection catches | |

## fsync

Source: `fsync(2)`, Linux man-pages 6.03.

| Assumed | Found | Now |
|---|---|---|
| Syncing a result and its parent makes it durable | **Wrong** where `--out` made new parents: each name needs its own folder's sync | Those are synced, and so is the report |
| Every folder can be synced | `EINVAL` means that it cannot, which would have failed an export after the fit | A result's folders may refuse so. Files, and nodes' data, may not. |
| A failed sync can be tried again | Never assumed: the file is deleted, and written afresh from memory | |
| An error reaches a descriptor that was opened later | Not promised. Factor files are synced by the descriptor that wrote them; `result.json` and `previous/` only later. | Left |

## asyncio

The simulator failed on Python 3.14, where `asyncio.shield` logs an error if the work fails after its caller was cancelled. At
the end of an epoch that is routine, so nodes would have logged false errors. `Scope` now uses `asyncio.wait`.

## PyArrow, and the oldest libraries allowed

Sources: the docstrings of PyArrow 27, and a run of the reader, client, transport and command tests on the lowest release of every
dependency (`uv pip install --resolution lowest-direct`), without pandas.

| Assumed | Found | Now |
|---|---|---|
| `to_pandas_dtype` needs no pandas | **Wrong** for PyArrow 18: no input could be read | We map the types ourselves |
| Typer 0.15 will do | **Wrong**: it has no `Literal` options, so the command could not start | 0.19 or later |
| A compressed file of several members is read to its end, and a cut one fails | Holds for gzip, bzip2 and zstd | |
| CSV text is checked as UTF-8, and `NA` stays text | Holds by default | |
| Damage in a Parquet page is noticed | Only if its writer stored checksums, which PyArrow does not by default | Left; `verify` covers results |
