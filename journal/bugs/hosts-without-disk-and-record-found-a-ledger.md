# Ledger hosts that lose disk and record together found a new ledger

Status: open.
Cases: cluster 12

**Found by** a reading of this journal (model-run), which had it as [a limit](../disk-ids.md).

**How it shows.** Every ledger host starts without its data and without its record of that disk, but with the old cluster file. They found an empty ledger, where they should wait.

**Cause.** Such a host has the bytes of a first start.

**What is left to try.** A command that founds the ledger would tell the two apart. It changes every setup, and has not been built.

**Test.** `test_a_host_that_lost_its_disk_and_its_record_founds_no_second_ledger` is expected to fail.
