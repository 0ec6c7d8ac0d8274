# Which log is the ledger's

This replaces the generations of [the earlier design](ledger-members.md). The options were reasoned, and only the chosen ones built.

## Naming the ledger

| Option | |
|---|---|
| The keys | They can be replaced while jobs are kept. |
| An id in the cluster file | Existing files have none, and the disk would still have to be stamped. |
| The founding's marks | A host that joined later has none, and a damaged `standing.json` loses them. |
| **etcd's cluster id, from the log** | Chosen. It comes from the founding's marks, survives a resumption, and is in every old directory. |

## Ordering resumptions

| Option | |
|---|---|
| A clock | A wrong one let an older generation win. |
| A counter | Two resumptions that do not know of each other get one number. |
| A list of tokens, where a descendant wins | The ancestor may have gone on without the heir, whose disk then returns. |
| Most hosts win | After `--lose-history` and a week's work on one host, the two that were given up would win at a power cut. |
| **The list, with how far the logs went; else the operator** | Chosen. A descendant wins unasked only if nothing committed is lost, or most hosts have joined it. |

The last two stories leave the same disks: one host with a resumption, two without, and commits on both sides. So a rule must be wrong in one, or ask.
The operator chooses by stopping hosts, which needs no new option. While a line serves, there is nothing to ask: clients are using it, and the other log is kept aside.

## Beginning a line

| Option | |
|---|---|
| In place, once the others have given up their logs | The bug. |
| In place, with a copy to go back to | A client could write between the first commit and the note that the line has served. Going back would lose that. |
| Copy the keys into a new ledger | Revisions would change under nodes that hold them. |
| **On a copy, on private ports, which then replaces the original** | Chosen. One file's write is the commit, and a start finishes or drops what it finds. |

The others are halted in memory only. That is enough: a host that restarts cannot vote until the others serve or all answer, and then it sees the heir's claim, or its line.

Nothing here was run on etcd 3.5 or later. `tests/cluster/test_interrupted_ledger_changes.py` crashes the heir between its renames.
