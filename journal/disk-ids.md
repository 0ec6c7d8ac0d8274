# Each data folder has an id that is also known off its disk

## The problem

A folder under a bare mount point has the bytes of a first start, or of a machine whose data has always lain there. We guessed which from `/etc/fstab`, from an optional note, and from a file named `no-disk`.
Each mended guess met a new layout. Two losses were left, each with an expected failure: [a lone host founded a second ledger](bugs/a-lone-ledger-host-without-its-disk-founds-a-ledger.md),
and [a hidden log was served again](bugs/logs-under-bare-mount-points-won-a-plain-resume.md). No rule on the folder can end them. The fact must be kept elsewhere, and that must not be optional.

## Where to keep it

Only the last was built. The others were reasoned.

| Option | |
|---|---|
| A command that founds the ledger | It changes every setup, and says nothing about hidden logs. |
| A ticket from `cluster init`, which the founding consumes | The operator's copy keeps its ticket, and is copied again. Read-only keys cannot give theirs up. |
| Found only within a day of `init` | No promise may depend on a clock. |
| The other ledger hosts, or the ledger, know the id | A lone host has no others, and in both losses all disks were missing at once. |
| **A record on the machine, outside the data directory** | Chosen. It lies beside the cluster file, or in the user's folder for state. A machine that can write to neither is refused. |

The earlier note was skipped in silence where it could not be written, which was so under the manual's own unit. Hence the refusal.
Records are named by an id that `cluster init` draws. So a new `init` founds anew, new keys do not, and a cluster file of an earlier release, which has no id, never founds. That covers the first start after an upgrade, when there is no record yet.

## What is compared

An id alone was the first design. Three stories broke it on paper:

- Data is copied to a new disk, and the original stays under the mount point. Both have the id. So the stamp also counts starts.
- A restored backup has a low count too, and the manual promises that it starts by itself. It lies where the recorded folder lay, which a hidden one never does. So the stamp has a *place*.
- A wiped disk lacks the id, and must join unasked. It too has the recorded place.

| The place could be | Why not |
|---|---|
| The device number, or the file system's id | They change with an exchanged disk, and some with a boot. |
| The mount point | A container's volume and a service's sandbox are mounted whether or not the host's disk is. |
| **The folder's path within its file system** | Chosen. `/etcd` on the disk is `/var/lib/elastic-cp/etcd` without it, also through a bind mount. |

A wrong place cannot bring back another disk's log, since a log counts only under the recorded id. It only decides between waiting and joining anew, and between a backup and a hidden copy.

**A wrong guess, which a test caught.** The operator's word is to remove the record. The hidden copy then counted on from its own number, reached that of the disk that had been given up, and that disk later passed for the same folder, moved.
A stamped folder without a record now draws a new id.

The rules on [old disks](ledger-members.md) are unchanged. A log under another id is reported as no log, which is the case that their models already cover.
The record also keeps the host's lives, written before etcd runs. So a host that is wiped just after a start no longer depends on a witness to learn of that life.

## Nodes

A node's folder follows the same rule, except that a replaced one needs no care. Without `/etc/fstab`, a *first* start before the mount cannot be known for one, and its copies are confirmed.
So the machine holds each folder open, and copies it to a new disk that is mounted over it. If the disk comes with a boot instead, the record shows that it hides data, and the machine says so and saves nothing.
The hidden original is not deleted, because the mount may be a passing one.

## Cost and limits

Later testing found [three gaps](bugs/an-earlier-copy-passed-for-the-recorded-disk.md), so stops are counted too.

- A service whose user has no home needs one more command in its setup.
- Beginning anew takes a new `cluster init`. A backup from before a disk was replaced or moved takes the operator's word.
- A machine that loses its record together with its disk is a new machine. If all ledger hosts are, they [found a ledger](bugs/hosts-without-disk-and-record-found-a-ledger.md); if one is, within two seconds of a start, its disk can still be disputed.
- A backup of a bare mount point with old data under it was refused only once `node` had started there. That is [mended](bugs/a-bare-mount-point-replaced-the-backup.md).

## Tests

`tests/cluster/test_disk_ids.py` has seeded orders of mounts, copies and crashes. `test_unmounted_ledger.py` and `test_unmounted_nodes.py` run machines with etcd, and `tests/upgrade/test_disk_ids.py` starts from 6a687fa.

A model that did not write the change read the replaced tests:

- `test_unmounted_ledger.py`, `test_unmounted_nodes.py`: as strict, with real members. The cases that went were about `/etc/fstab`, `no-disk` and beginning anew on an emptied disk.
- `test_lost_disks.py`: the same assertion, on lives from a real wipe. Sound.
- `test_backups.py`: weaker, as the script is, by the last limit above. It cannot be mended without the script knowing where the records are.
- `test_ledger_disks.py`, `test_ledger_seats.py`: removing the records only stages the cases, and no assertion changed. `_until_serving` is the part that the test was about.
- `test_resuming.py`, `upgrade/test_resumed_ledgers.py`: only the staging changed.
- The copy of the cases' `history_check.py` only adds `disk.json` to the files that may stay in a data directory. A third model read it; no check is weaker.
- `test_disk_ids.py` also bears its own staged crash in `release`, which now writes. A third model read it; seeds and assertions are the same.
