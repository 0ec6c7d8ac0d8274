# A backup beside an add restored a dataset without its files

Status: fixed.
Cases: upkeep-1a, upkeep-1b, upkeep-2

**Found by** independent testing of the operator's tools (model-run), with no fault and by the manual.

**How it showed.** Every backup ended with 0. After the restore, up to all of the dataset's files were on no machine, with those of earlier days that the add had merged.

**Causes.**

- The newest log wins. It is the last ledger host's, and names files that were written after the first hosts' `nodes/` had been saved. The earlier version was in the backups, but nothing went back to it. The one test gave its ledger hosts no nodes, which hid this.
- `keep-files` set a flag in each record that existed, so a dataset that began later was swept as usual.

**Fix.** [Any order of backups now holds a whole version](../backups-beside-changes.md), and the restore takes it. `keep-files` is one value in the ledger. It fails if a dataset lacks files, and the script fails on a running machine unless its datasets are whole and kept throughout.

**Tests.** `tests/simulation/test_backups_beside_changes.py` copies six disks and the ledger in seeded orders, beside adds, drops, erasures and wiped disks. `tests/cluster/test_backups_beside_changes.py` runs the manual's scripts with three and five ledger hosts, and fits what comes back.

**Cost.** `keep-files` needs a leader, and waits for its next look at each dataset. A change that was confirmed during the backup may be missing from it, where the manual had said "as of the ledger's backup"; `status` names the version. A running machine with a full disk must be stopped for its backup.
