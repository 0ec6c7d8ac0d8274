# Restoring one machine reported a rollback, and ended `keep-files`

Status: fixed.
Cases: upkeep-12

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** One of three ledger hosts was restored, which undoes nothing. `status` said that the dataset had gone back, and a backup under way lost its protection.

**Cause.** The restore script marks each dataset's folder, and any one mark was taken for a restore of the ledger. Every `cluster resume` ended `keep-files` too.

**Fix.** A disk without a mark that has a saved record was not restored. One such disk on a ledger host, or as many of them as marked ones, shows that the ledger stands. `resume` leaves `keep-files` alone.

**What was weighed.** A dataset's files would not do as the sign: after a full restore, the repair may fill an empty machine before the marks are judged. A leader's memory would not do, since the restored machine may have led. Where the disks do not vouch, the note still shows, because a missing note would hide undone erasures.

**Test.** `test_one_restored_machine_is_no_rollback_and_ends_no_backup` restores each of three machines in turn.

The case takes its backup of a running machine without `keep-files`, which today's script refuses. So it was run unchanged with the scripts of e85b66e, and with today's after putting the manual's first and last step around that backup.

**Cost.** None. But this rule [hid real rollbacks](workers-vouched-for-a-restored-ledger.md), and now has two exceptions.
