# The backup script refused three kinds of sound backup

Status: fixed.
Cases: `no_backup_within_the_reserve`, `no_backup_with_one_of_two_down`, `stray_dataset_stops_backups`

**Found by** independent testing of the fixes to backups and disk records (model-run). e85b66e did not have it.

The script wants [the leader's mark](../backups-beside-changes.md) in each dataset's folder. It was missing although no file was.

| Story | Cause | Fix |
|---|---|---|
| A ledger host has 190 MB free | The mark was refused for [the ledger's room](nodes-took-the-ledgers-room.md) | Marks and saved records may use that room |
| One of two storing machines is dead | `keep-files` wanted the record on two machines | One is enough while only one is usable |
| Workers have files of a dataset that a restored ledger lacks | Only the catalog's datasets were marked | Such folders are marked too, since nothing sweeps them |

The last fix failed its test at first: a leader without any dataset did not read whether files were kept.

**Limit.** A disk with no byte left takes no mark. The script names that cause, and works once the machine is stopped. `keep-files` does not fail for it, since that would stop the other machines' backups.

**Tests.** `tests/cluster/test_full_disk_upkeep.py` and `tests/simulation/test_partial_restores.py`.

**Cost.** Each node lists each unknown dataset when the members change, and twice a minute under `keep-files`. Not timed.
