# One wrong bit in one member's database gave wrong answers, and then split the ledger

Status: fixed. Cases: a later find, in three forms.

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

**What no comparison covers.** A lone ledger host has nobody to agree with. There only the values' own checksums apply.

## The second answer doubled the time of jobs on slow disks

Found by independent testing (model-run). With 1.4 s added to every fsync, `status` failed too.

**Cause.** A plain read asks the leader, whose loop is in an fsync, and then waits for all that was committed meanwhile. It took longer than the write that it checked.

**Fix.** A member's own copy needs no leader (`own_copies.py`). A write is checked there at its revision. A read is checked there once the member has applied as many entries as the first had; revisions would not do, since a member that has missed a write counts too few.
Either counts only if it agrees, and the plain read decides all else. A read that ends within 0.2 s takes no shortcut, so sound disks get as many requests as before.

Seconds for `submit` and `wait` of one small job, with the delay injected by strace, on a busy machine. Each figure is one run.

| | 0.8 s an fsync | 1.4 s |
|---|---|---|
| b34adea | 47, 50 | 95, 93, 90, 89 |
| Before | 88 | 246, and one `status` of three failed |
| Writes by own copy; the plain read sent along with the first | 73 | 140 |
| Both by own copy, but a key that was written meanwhile waits for the plain read | 58 | `submit` failed |
| Both by own copy. **Built** | 59 | 110, 109, 145; and 155, 145 beside other tests. All 15 `status` answered |

Sending the plain read early failed since both requests were often answered by the same member. What is left, 1.2 to 1.6 times the release, is mostly the wait for the second member to apply the entry.
At 1.4 s an fsync outlasts etcd's election timeout, so leaders change, and a command can still use up its 30 s.

**Test.** `tests/cluster/test_slow_witnesses.py`, with stand-ins on which a read that needs the leader never ends. Three of its five fail without the fix; the other two guard against a wrong witness.
