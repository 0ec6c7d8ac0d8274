# A ledger that caught up hid that it had gone back

Status: fixed.
Cases: K3

**Found by** a model's reading of [the earlier fix](a-ledger-that-goes-back-can-pass-unseen.md), which files this as a limit.

**How it showed.** In the simulator: all nodes stop, the ledger goes back, and other nodes run for a minute before those that had watched it. A confirmed job was gone, and nothing said so. The same happened on disks without extended attributes. With three new machines beside four old ones the loss was still noticed, since the lease's revision hardly rose. It took six.

**Cause.** The leader and its successors remembered the ledger only by the lease's revision, which renewals raise again. They kept it in an extended attribute.

**Fix.** A witness remembers the lease's term and its holder's incarnation too. Each new leader records which lease it has replaced, with that one's last revision. A late witness finds the entry that covers its term. If that names another holder, an earlier term or a lower revision, the ledger has gone back.

The memory is now a plain file, `bookmark/scratch`. Every released backup script leaves out the name `scratch`, which is what the attribute was chosen for.

| Not taken | Why |
|---|---|
| A random token for each term, and nothing else | A ledger that goes back within a term still has its token. The last revision is needed as well. |
| The list of terms in the lease | It would be written twice a second, and sent in every answer to a heartbeat. |
| A bookmark on every node | They would have to read the ledger, or trust what the leader tells them. The six witnesses do read it. |
| A file that is known for a restored copy by its change time or its inode | A recursive `chown` at each start, as Kubernetes does, would erase the first. The second can recur on a new disk. |

**Cost.** One more write to the ledger at a takeover, beside the new leader's work. A node that has a bookmark reads two keys at its start. A backup by other means than the manual's takes the bookmark along, and its restore then asks for `resume --lose-history`. A bookmark of the last release is not read.

**Limits.** The ledger keeps the last 32 terms. A witness that is older, or whose term's successor died before its entry was written, can only compare revisions and terms. A loss in the last seconds before all nodes stop passes, as before.

**Tests.** `tests/simulation/test_late_witnesses.py` has the story of the expected failure, with leaders changing in the lost history and in the new one, and each also without the loss. The other expected failure cleared the simulator's bookmarks to stand for such disks. No fix could pass that, so `tests/cluster/test_unseen_rollback.py` takes its place: it uses real etcd and files, and no longer skips on any file system.
