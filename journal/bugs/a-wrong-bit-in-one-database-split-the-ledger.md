# One wrong bit in one member's database gave wrong answers, and then split the ledger

Status: open in part. Cases: a later find, in three forms.

Found by independent testing of the operator's tools (model-run). A third of the clients were told that a job did not exist. Once a swap had failed on that member alone, its revisions differed for good.

**Cause.** etcd's database has no checksums, and members never compare theirs.

**Fix.** `comparing.py`. A member that starts while the others serve is compared first, entry by entry. Running members compare keys and revisions every 20 s, and values at the start and every 10 minutes. One that most hosts outvote joins anew.

**Wrong guess.** We first used etcd's `HashKV`. The gateway of 3.4.23 has no such route, and its `maintenance/hash` ignores the revision. The check counted the 404 as "cannot tell", and only the test showed that it never ran.

**Test.** `tests/cluster/test_ledger_disks.py`: `a_member_whose_database_has_a_wrong_bit...`.

**What remains.** After a start of all hosts together, or with damage as it runs, the member answers until the next comparison. With one of three hosts down nothing outvotes it, and a lone host has nobody to compare with.

**Cost.** A restart reads the whole ledger once from another member, and the comparisons read it again. Not timed.

**The test of what remains** is tests/cluster/test_damage_while_running.py, which is expected to fail. Closing it needs each read confirmed by a second member, or a checksum over key and value; neither has been tried.
