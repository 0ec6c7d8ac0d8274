# An unload after `--lose-history` barred a later, whole version

Status: fixed.
Cases: a lead

**Found by** independent testing (model-run), which saw a stalled add advise `unload` while most machines were still away, and read the rest in the code. The simulator then showed it with real changes, and showed that a drop of whole weeks does the same. It has not been shown on real processes.

**Cause.** The ledger has gone back to a version whose files are gone. Absent machines have a later one, which would be taken up at their return. A change that needs none of the lost files makes another version from the old one, and `saved_records.later` takes up only a record that comes from the ledger's.

**Fix.** Before it claims a dataset that has just gone back and lacks files, every change has the disks listed. It stalls while a machine is away, and while a later version waits to be taken up. The second part covers the seconds between a machine's return and the leader's sweep. We first meant to refuse only the unload. A stall also covers the drop, ends by itself, and replaces the wrong advice.

**Cost.** After a rollback that lost files, a dead machine must be forgotten before the dataset changes again. The stall gives the command. Other changes list nothing.

**Test.** `test_a_change_while_machines_are_away_does_not_bar_their_later_version` in `tests/simulation/test_partial_restores.py`. It replaces a test that wrote the unload's version directly.
