# A backup of running machines holds a whole version in any order

## The problem

Machines are backed up one after another, and at a restore the newest log wins. It [named files that no backup had](bugs/a-backup-beside-an-add-lost-the-dataset.md).

## The options

Only the last was built.

| Option | For | Against |
|---|---|---|
| Two passes: every log, then every `nodes/` | No log can name later files. | Each script that follows the released manual stays wrong, silently, and so do the backups that exist. |
| Changes wait under `keep-files` | The simplest. | The manual promises that adds go on, and a forgotten `--undo` would stop the nightly add. |
| Restore the oldest log | No change to the product. | The restore runs on each machine alone, and cannot compare logs. |
| Go back to a whole version after the restore | Right in any order, with the old scripts too. | It must never fire on a cluster that merely has machines down. |

The leader already saved each version's record on three nodes, for a ledger that is *older* than the disks. The same records now serve one that is newer. `keep-files` returns once each dataset's is saved, and none is removed until it ends.

## When a dataset goes back

All of these must hold:

- It is marked as restored, and has not changed since.
- A file is missing although all its recorded holders have listed their disks. A machine that starts late therefore costs no version.
- An earlier record of the same history has all its files.

Until then nothing is swept, even for a pending erasure: an erasure during the backup would otherwise remove the only whole version.

A dataset that began during the backup may have no whole version. It is then taken as never begun, but only if `keep-files` did not list it and every node has listed its disk. `status` says so.

## Saying so when the backup is taken

The script knows only the data directory, and has no cluster file. So the leader puts a file in each dataset's folder on every node while `keep-files` holds and the dataset is whole, and removes it before any other. The script looks for it before and after `tar`, if the directory's lock shows that the machine runs.

It cannot see machines that are stopped one at a time while the others run without `keep-files`, or an `--undo` between two machines' turns. At first it also [refused sound backups](bugs/sound-backups-were-refused.md).

## A wrong turn

At first a restored `keep-files` stayed in force until every dataset was whole. An existing test saw it on for a moment after the restore, and a dataset with lost files would have kept every erasure pending. It now ends at once, and only its list of datasets stays.
