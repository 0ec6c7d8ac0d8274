# Starting nodes

A small fit must not wait for its cluster, and 1,000 nodes must fit on one host at under 20 MB each. Both costs are
mostly imports: NumPy, Arrow and the protocol.

So one parent imports everything, calls `gc.freeze()` so that collections do not write to the shared pages, and forks
the nodes. From `benchmarks/packed_nodes.py`, on 12 busy cores of an AMD EPYC (Zen 4), with compiled bytecode cached:

| Node | 8 listening after | 1,000 listening after | Private memory |
|---|---|---|---|
| One that only echoes (`tests/cluster/echo.py`) | 0.2–0.3 s | 3.1 s | 4 MB |
| The real one | 0.6–0.7 s | 6.2 s | 8 MB |

Almost all of a small cluster's start is the parent's imports, so `local.starting` returns at once and the client does its own imports
meanwhile. `cluster/local.py` imports no NumPy for that reason.

The parent is a fresh interpreter and not a fork of the client. That costs the imports a second time. A client may be a
notebook with threads and gigabytes of data, and neither is safe to fork. Separate interpreters for each node were not measured.

- **Ending with the client.** `PR_SET_PDEATHSIG` follows the thread that started the child, so a cluster started from a
  worker thread would die with that thread. Instead the parent and every node watch a pipe from the client. The parent
  also removes the folder, so a client killed with SIGKILL leaves nothing.
- **Knowing who runs.** Process ids are reused, so there are no pid files. A node holds a lock in its folder, and its
  description is inside the locked file. That also keeps two nodes out of one folder.
- **Stopping.** Nodes have no orderly shutdown. They must survive being killed anyway, so every stop uses that path.
