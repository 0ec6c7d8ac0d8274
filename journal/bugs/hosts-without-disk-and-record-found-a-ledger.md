# Ledger hosts that lose disk and record together found a new ledger

Status: what is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).
Cases: cluster 12

**Found by** a reading of this journal (model-run), which had it as [a limit](../disk-ids.md).

**How it shows.** Every ledger host starts without its data and without its record of that disk, but with the old cluster file. They found an empty ledger, where they should wait.

**Cause.** Such a host has the bytes of a first start.

**Why the hosts cannot prevent it.** The released setup copies the cluster file to empty machines and starts them, and they must found a ledger. Machines that are installed again from the same file have the same bytes, and may hear nobody else. So any rule founds in both cases or in neither. Only a founding command would tell them apart, and it would break every setup that follows the manual. The founding itself destroys nothing, since those disks are gone or hidden.

**What was built.** The harm was that surviving workers took the empty ledger for theirs. Those that have led or stood next [now remember the old one](a-ledger-that-goes-back-can-pass-unseen.md), and the cluster stalls until the operator restores a backup or consents. `tests/cluster/test_unseen_rollback.py` shows that on real processes.

**Tests.** `test_a_host_that_lost_its_disk_and_its_record_founds_an_empty_ledger` in `tests/cluster/test_unmounted_ledger.py`, and `test_a_ledger_that_is_founded_again_deletes_none_of_the_nodes_files` in `tests/simulation/test_open_limits.py`.
