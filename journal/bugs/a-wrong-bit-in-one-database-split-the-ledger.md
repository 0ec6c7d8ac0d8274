# One wrong bit in one member's database gave wrong answers, and then split the ledger

Status: open in part. Cases: a later find, in three forms.

Found by independent testing of the operator's tools (model-run). A third of the clients were told that a job did not exist. Once a swap had failed on that member alone, its revisions differed for good.

**Cause.** etcd's database has no checksums, and members never compare theirs.

**Fix.** `comparing.py`. A member that starts while the others serve is compared first, entry by entry. Running members compare keys and revisions every 20 s, and values at the start and every 10 minutes. One that most hosts outvote joins anew.

**Wrong guess.** We first used etcd's `HashKV`. The gateway of 3.4.23 has no such route, and its `maintenance/hash` ignores the revision. The check counted the 404 as "cannot tell", and only the test showed that it never ran.

**Test.** `tests/cluster/test_ledger_disks.py`: `a_member_whose_database_has_a_wrong_bit...`.

**Cost.** A restart reads the whole ledger once from another member, and the comparisons read it again. Not timed.

## A running member still answered wrongly

Between two comparisons a damaged member told clients that a key was missing, or gave a wrong value or revision. Worse, **each member decides by its own database whether a swap succeeds**. With one wrong bit in a stored revision, the tests had it confirm a write that no other member took, and deny one that both others took.

| Option | Weighed |
|---|---|
| A checksum over key and value | It finds damaged keys and values at no cost in requests. But a member that has missed one swap holds whole, stale values, and revisions that are all off by one, and no checksum sees that. Not built. |
| Compare more often | It only narrows the time. |
| Two members must agree | It covers keys, values, revisions, missing keys and swaps, and changes no format. **Built**, in `agreement.py`. |

A read goes through the log at one member, and is repeated as a plain read at a second. If they differ, a write may have come between them, so the later answer is checked at its own revision; repeating both could go on for ever on a busy key. An *earlier* revision is never accepted in that way, since a member that has missed a write agrees with the others about the past. A swap is confirmed by reading the key at the swap's revision from another member. A refusal is believed only if the key has moved past the expected revision, or two members agree on it now. Otherwise the swap "may have landed", which every caller already handles. A ledger with one voter, as after `resume`, is asked alone.

`peek` still asks one member, since 1,000 nodes use it and nothing is decided by it. It falls back to a read if the key or the value is damaged.

**Test.** `tests/cluster/test_damage_while_running.py`, on real etcd members, with a damaged key, value and revision.

**Its first form passed by chance in CI.** It damaged the file as soon as a one-byte value was in it, and then read through the log. We first blamed an early comparison. But with the comparisons paused, a plain read showed the damage while a read through the log gave the right answer, five times of five; and without a later write the damage did not show for 60 s. So etcd keeps copies in memory, and which one answers depends on the timing of its commits. Probably bbolt copies a table of under a quarter of a page into each write transaction. The test now pauses the comparisons, uses a value of 3 KB, stores a later write first, and waits until the member itself shows the damage. Without the fix it failed in 30 runs of 30.

**Cost.** Each read and each swap takes one more request, which writes nothing; a swap's value comes back once. A client must reach two members, where one was enough. With one of three hosts down and a second damaged, the damaged keys are unavailable.
On slow disks the second request is dear, probably because it waits for members that are in an fsync. An independent tester (model-run) timed one small job on a busy machine, once each, against b34adea:
with 0.4, 0.8 and 1.4 s added to every fsync it took 41, 109 and 185 s, where it had taken 32, 47 and 74 s. Other changes since that release may share in this.
At 1.4 s `status` also fails, where it had answered in 11 s, and in a second run on a busier machine the job had not ended after 220 s. A witness that reads without asking its leader would be safe for swaps, whose revision is fixed.
For reads it must first be known to have applied the first member's entry, which takes two more requests. Neither was built.

**What no comparison covers.** A lone ledger host has nobody to agree with. There only the values' own checksums apply.

**Open.** The failing `status` on such disks. It has no test, since it shows only by the clock.
