# A host with a wrong bit in its database passed it to all, if the ledger resumed from it

Status: fixed.
Cases: none

**Found by** independent testing of the operator's tools (model-run), as a lead from reading the code. A test on real processes confirmed it: a key was gone.

**Cause.** The others join anew and get the heir's database. It was compared with theirs only while a ledger served, so damage that came while it was stopped was not seen.

**Fix.** Once all have halted, the heir compares its writes with each other host's (`vetting.py`). A lag and dropped old values are no difference.
This had been put off because the usual `resume` has two hosts, and two cannot outvote each other. But etcd's *log* has checksums, and holds each write's key and value as plain bytes.
So a side has one voice for each host with the same writes, and one more if its own log contains them. An heir that loses is flawed like any member that differs, and the next host is taken,
with `--lose-history` only if the damaged host's log was the longer. At a tie, as when both logs begin after the damaged write, both wait and `status` asks for a third host.

**The same mistake in a join.** A new member gets the leader's database too. With two members serving and the leader's damaged, the newcomer had the wrong value, and the two could then outvote the sound one.
A test on real processes showed the wrong value. A host now first reads the serving members at one revision and judges them in the same way. A leader that is not sound hands over, the newcomer joins, and the
damaged member is outvoted as usual. At a tie the newcomer stays out and says why, while the ledger goes on serving. If a member cannot be read, it joins as before.
That test then failed once under load, and showed another fault: the damaged member let itself be outvoted with the newcomer's help while that was still a learner, which left one voter of two and stopped the ledger. Learners no longer count in that comparison.

**Not taken.** A checksum over key and value in each entry: a new format for every value, which says nothing of what earlier releases wrote. Refusing at every difference: a damaged *follower* would then stop a `resume` that works today.

**Test.** `tests/cluster/test_vetting.py`: a wrong key and a wrong value on the heir, a wrong key on the other host, a tie that a third host ends, a join beside a damaged leader, and seeded histories with lags and compaction.
It replaces the expected failure, and pauses the hosts until their logs end alike, so that it is known which is the heir.

**Cost.** Each host reads its database once more in a resumption, and its log only if they differ. A join reads all values from each serving member. Neither was timed. A tie waits for the operator. With one log left there is nothing to compare.
