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

etcd's strict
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
| **Always wait for all, and let the newest log win** | Chosen in the end: `cluster/ledger/resuming.py`. A power cut that kills one of three hosts stops 512 machines until somebody acts. |
| That, with witnesses standing in for an absent host | Built and released (commit 56597c8). It lost converged jobs in 5 of 5 tries: see below. |

The first four were reasoned, not built. Comparing logs before etcd runs needs their ends, which etcd tells only once it serves, so
`etcd_log.py` reads them from the write-ahead log.

### Why witnesses went

Each node recorded how far the ledger had got, and a majority of hosts could start if most of up to 32 such nodes had seen nothing newer. Each start
without a host was numbered, to tell logs that had forked. Six stories on five machines showed two wrong guesses:

- **We took "has seen nothing newer" for evidence.** A node that was down cannot know what it missed. With an old disk, a lagging host and two such witnesses, six converged jobs
  vanished, one version number was issued twice, and the only correct log was set aside. Leaving absent witnesses out does not help, since their list is on the old disk too.
- **We took "missed two numbered starts" for a fork.** A log that was only behind then kept a sound majority down, even after `cluster resume`. And a member
  that thought itself forked stopped because "the others serve", which they did only with its own vote.

### The rule now

A host that starts with a log votes when the others commit without it, or when all hosts answer. In the second case, those who vote without the newest log must be too few to elect one
of their own; members that never stopped count among them. Order matters: plain etcd with one old, one lagging and one current disk lost writes in 4 of 12 trials when started at once, and in none of 12 with the two newest first.

Anything else takes the operator. `resume` does not let a majority vote as it is, since the absent log may hold other entries under a term that would be used again. The newest log at hand begins a new
generation alone (`--force-new-cluster`), and all others join it empty, as learners. So no code has to tell a fork from a lag. That option drops entries past the last recorded
commit, which a client may have been told of, so `commit_all` first appends a record that commits them.

`tests/cluster/test_restart_rules.py` drives the real rule through every order of faults: 695 states for three hosts, and 5,907 for five, with at most two lengths of whole log and one newcomer.
It catches three planted bugs. It does not model Raft's terms, or a crash in the middle of `resume`.

**Nobody left to wait for.** The six stories were run again as written, on five machines with two users submitting fits. None lost a job. But stories 3 and 4 ended waiting for an operator although every host answered: a `resume` had left
two members, one of which then came back old or empty, and the third host could not join without a majority. The model's check of liveness had left resumptions out. Now, if all answer and one host alone has a log of the latest generation,
it begins the next one itself. It does not where most disks are empty, since they may only be unmounted. A timer ("all answer, and nothing has served for 10 s") would be more general, but would take a slow start for a loss and set sound logs aside.
With five hosts, 20 of the model's states still need `resume`; in those we looked at, one host has not rejoined and another has lost its disk.

The restart code went from 712 lines to 668, and the protocol lost its hooks. The cost: with one host down, the restart of another stops a ledger of three until someone acts. And for the
seconds after `resume`, the ledger is on one disk.

### A long log

Every test had a young ledger. But the lease is renewed twice a second, so a real log file is anywhere up to 64 MB, and each report parsed the whole of it in Python: 1.5 s for 25 MB.
A cache by the file's time never hit on a running member. Those who ask give up after 3 s and ask again, while the abandoned parse goes on. That cache could also miss a second write in one tick of the clock,
and `commit_all` would then have cut it off (reasoned, not seen).

A look now goes on from the last one, if the last frame is still in its place: 0.3 ms. With `benchmarks/ledger.py --entries 300000`, five trials each. The machine was busy, and more so for the end of the first column:

| Seconds | Whole file each time | From the last look |
|---|---|---|
| A restarted member serves | 8.0–12.8 | 3.6–6.4 |
| All serve after a power cut | 13.6–34.0 | 4.9–7.3 |

The first look after a start still parses everything, about 4 s for a full file by extrapolation. Checking only the end would need a bound on how far back a crash can tear. Not built.

## An upgrade is not a bad log either

etcd 3.6 exits if it is given both names of the option that skips the check of peers' addresses (read in its `server/embed/config.go`, not run). Three such exits
counted as damaged data. Any failure of the program looked the same, so the rule is general: data is set aside only if this release, with these
settings, has served on some ledger host. A trial on an empty folder was the alternative; it passes when a release is skipped, where the new member then cannot join.

The documented steps were run under the same two users: one host to 3.5.16 and back to 3.4.23, all to 3.5.16, all to 3.5.30, and then a power cut. Every member kept its identity, and all 17 jobs their versions.
The programs were Debian's. No build of 3.6 was to be had.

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
