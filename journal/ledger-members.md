# Founding the ledger, and replacing its members

## The problem

One command a machine has to start etcd. With an empty disk it cannot tell the first day from the day after a disk
was lost, and the two need opposite actions. Started as "new", a wiped member takes its old identity with no memory of
its votes, and two wiped members of three form a second, empty ledger.

| Option | Why not |
|---|---|
| Found if no peer answers | A partition or a power cut looks the same. |
| A `--bootstrap` flag | It stays in the service unit, and is still there when the disk is lost. |
| A marker in the cluster file | The file is a copy, and is copied again to the replacement machine. |
| The first host founds alone and the others join | For a while the ledger is on one disk, and the first host still has the same question. |
| **Found only when every ledger host says that it is blank** | Chosen. It costs a port, and all ledger hosts must be up once. |

These were reasoned, not built. The chosen rule has a race: once the first host has founded, the second no longer hears
"blank" from all. So each empty disk draws a random mark, the founding is the list of marks, and a host that finds its own mark in
the list may still take part. A wiped disk has a new mark, and must be removed and added again by a serving majority.
The marks also make etcd's cluster token, so members of two foundings cannot talk to each other.

A wiped member was serving again 0.9 to 1.3 s after its command started (`benchmarks/ledger.py`). etcd's strict
reconfiguration check is off: it refuses additions unless all members are connected, which would block a replacement
while another of five is down. We only add back a seat that we just removed, through a majority that has just committed
without it.

## An old disk

Nothing on a restored disk says that it is old. The danger is an entry that only this member and one other held. With that other away, the old
disk and a lagging third member are a majority. They elect a leader in a higher term, and from then on the newest log loses too. A converged job went back to
version 1, and a deleted one returned, in 3 of 3 tries. So it is not enough to refuse old answers: the election must not happen.

| Option | |
|---|---|
| Replace the member at every start | Discards a good copy at each reboot, and cannot work after a power cut. |
| Have the others commit without it, and else trust the disk | The first half is kept. The second half was the bug. |
| Clients refuse a revision lower than they have seen | Comes after the election, so the returning log is already lost; and the fork's revisions soon overtake. |
| Wait for all hosts, then start all | The two stale members can still elect each other before the third votes. |
| Always wait for all, and start the newest first | Safe, but a power cut that kills one of three hosts stops 512 machines until somebody acts. |
| **That, with witnesses standing in for an absent host** | Chosen: `cluster/ledger/resuming.py`. |

The options were reasoned, and only the last was built. Comparing logs before etcd runs needs their ends, which etcd tells only once it serves.
`etcd_log.py` reads them from the write-ahead log. Starting a copy with `--force-new-cluster` would avoid knowing that format, but drops the entries
past the last recorded commit, which are those that matter.

Witnesses learn the position in the pulse, and only after a write to a job's record, so an idle cluster writes nothing and the lease's renewals cost no node an fsync.
Hosts ask the witnesses, and not the reverse, since only then is it known when all have been heard. A sample of 32 keeps that cost flat.

A start without one host can reuse a term that the absent log has. Raft would then take two different entries for the same. So such a start is numbered, with the
position it began from, and a host that missed it and ends later than that joins as a new member.

What it costs: three machines alone need all three, or `cluster resume`, when one is down and another restarts.

## An upgrade is not a bad log either

etcd 3.6 exits if it is given both names of the option that skips the check of peers' addresses (read in its `server/embed/config.go`, not run). Three such exits
counted as damaged data. Any failure of the program looked the same, so the rule is general: data is set aside only if this release, with these
settings, has served on some ledger host. A trial on an empty folder was the alternative; it passes when a release is skipped, where the new member then cannot join.

## Reads and lost answers

- Upstream reports stale reads after a process pause (etcd-io/etcd#20418). A transaction of only reads takes the same
  shortcut as a plain read: `isTxnReadonly` in etcd's source looks at both branches. So each read carries a delete in the
  branch that is never taken, and goes through the log. A test watches the raft index rise. The cost: a read takes
  3.2 ms, almost a write's 4.0 ms, and one client reached 2,500 a second. Nodes must not poll the ledger quickly.
- A swap that timed out is repeated on the next member, since only one attempt can match the revision. If the repeat
  wins, the swap succeeded. If it loses, the first attempt may be what beat it, so the answer is `LedgerUnavailable`, and never
  "not written".
- With a first deadline of 2 s, the ledger was back 2.0 to 3.1 s after its leader was killed, and 2.0 to 5.0 s after it
  was paused. An attempt sent before the election ends is lost whole, and later deadlines are longer (3 s, 4 s, ...) so that a slow
  disk does not make the ledger unusable.

## SQLite

With 1,000 processes each reading and swapping at the same instant, all succeeded: the median took 1.6 s and the slowest
6.7 s, against a limit of 10 s (one run, 12 busy cores). A process paused in the middle of its own commit blocks other writers,
though not readers, until it resumes or dies. That is why fault tests use etcd.

## A full disk is not a bad log

On separate machines, filling one ledger host's disk made etcd fail three times, so its good log was set aside. Writing the new standing then
failed too, and the process kept its founder's mark in memory. When the others did not answer for a moment, it started etcd under its first
identity with no log: a voter that has forgotten its votes. Only etcd's own check stopped it. The new mark is now written first, into the old
folder. That fails on a full disk before anything is moved, and otherwise retires the old mark whatever happens next. A unit test covers both
cases. On separate machines, etcd then died of a full disk on two hosts; each kept its log and its identity, and served again once there was room.

Those runs showed two more things:

- The wait before etcd is started again could reach 30 s, and kept a member out for 26 and 52 s after its disk had room. It is now 4 s at most.
- A machine that was restarted on a full disk did not come up at all, so its files could be neither read nor deleted. A node gave up the blocks of its lock file and
  scratch folder and asked for them again, and another writer got there first. It now reuses both. On a small ext4 disk that a second process kept full,
  0 of 3 restarts came up before, and 3 of 3 after.
