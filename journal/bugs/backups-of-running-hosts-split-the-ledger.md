# Restored backups of running hosts split the ledger

Status: fixed. Cases: restore-1.

Found by independent testing of backup and restore (model-run). `tar` read the log before the database. All members said that they served, and a new job was `converged` to one client and `queued` to the next.

**Cause.** The database was ahead of the log. etcd skips entries up to the one that its database has applied, so that member kept writes which the others never got, and ignored the new ones at those places.

**Fix.** Such a member does not vote. Refusing alone would not do, since all three backups can be so. If it has the most history, it begins a line unasked once all hosts answer: empty entries fill its log up to the database.
A member that joined by replaying those would miss their effect, so the heir's trial runs until it has a snapshot past them, and its next start offers only that. The reader also walks every page, to refuse a torn copy.
[Backup and restore](../../docs/backup.md) now has a page.

**Tests.** `tests/cluster/test_ledger_disks.py`: `backups_whose_database_is_ahead...` pairs a log at count 2 with a database at count 12, for one host of three, all three, and a lone host. `test_backups.py` follows the page, cold and running. `test_etcd_database.py` damages a real file at random.

**Not taken.** etcd's own check at start-up makes whichever member starts exit, the sound one included. Writing a snapshot file ourselves would have meant a third of etcd's formats. Both were reasoned, not built.

**The printed steps were still unsound.** A second independent tester (model-run) found two ways in which they ended with 0, replaced the earlier backup, and saved nothing.

| How it showed | Cause | Fix |
|---|---|---|
| With a database of 20 MB and 20 jobs, all three copies were torn | `tar` read the live file at gzip's pace, and the same writes tear it on every host. We had counted on one copy being whole. | The database is copied apart, after the log, until its first pages are the same afterwards. Each commit changes those, and until one does, no page of the tree is reused. After 100 tries the script fails. |
| Archives of 166 bytes, where `etcd` and `nodes` were links | `tar` stored the links | It follows them, and a link that leads nowhere is an error |

In the tester's story none of 12 copies was then torn, and the restore started by itself. `a_backup_keeps_no_copy...` and `a_backup_follows_a_link...` fail on the earlier page.
etcd's own snapshot needs `etcdctl` and the keys, and pausing etcd leaves it paused if the script is killed. Neither was built.
Reading for the same mistake showed that a failing learner's log was not removed where `etcd` is a link: `...is_removed_through_a_link`.

**Cost.** A backup needs room for a copy of `etcd`. A database that takes longer to copy than the pauses between commits can only be backed up with its host stopped. The database is read once before each start of etcd. The reader was run on files of 3.4.23 only. A job that runs during the backup may still lack its files, since nothing makes several machines' backups one instant.
