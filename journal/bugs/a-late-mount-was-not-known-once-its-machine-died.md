# A machine whose shared mount came after its nodes' start stalled every job once it died

Status: fixed.
Cases: a later find

**Found by** independent testing of the core under faults (model-run).

**How it showed.** All input was in a server's folder, and one machine's node started a moment before that was mounted, as the manual's systemd unit allows. Fits ran well. When that machine later died,
the next one stalled with `waiting for m4, which may hold input files`, until `forget`. `b34adea` converged in 2 s.

**Cause.** New with the fix for [an own disk that passed for the server's folder](an-own-disk-passed-for-the-servers-folder.md). An absent machine is judged by the mounts in its roster entry, and those are taken once, at a node's start.
That entry showed the root disk. By reading, the reverse was a wrong answer: a disk of the machine's own that was mounted late inside the shared folder was done without.

**Fix.** Each machine's first node looks at the mount table every 2 s, and notes new mounts in the ledger, under `mounted/MACHINE`. The census reads the notes only if some machine gave no list. A note holds for the start that wrote it.
A mount that goes stays in the note: at a shutdown the server is unmounted before the node ends, and an own disk that fails may still have held input.

| Other ways | Why not |
|---|---|
| Renew the roster entry | Nodes are told apart by comparing whole entries, in dozens of places |
| Start the node again when its mounts change | It would end running epochs whenever an automounter stirs |
| Record the mounts that a listing reports | A machine that dies before its first job would not be covered |

**The note was void after one restart of the first node.** Independent testing of the fixes to mounts (model-run) killed that node once. The new one had the mount in its own roster entry and wrote nothing, so the stale entries of
its fellows counted: the job stalled, or with a late own disk, converged on half of its rows. The first node now writes at every start. Any node also renews the note after a listing, which covers a link that is newer than the start.

**Test.** `tests/cluster/test_late_mounts.py` and `test_noted_mounts.py`. The tester's script passes on four real machines.

**Cost.** One ledger write for each machine's start and each late mount or link, and one read for each listing that misses a machine. A machine that dies within 2 s of a mount, or while the ledger is out, is judged as it was before that mount.

**For the input, this fix and its tests have been replaced** by [declared folders](../declared-folders.md).
