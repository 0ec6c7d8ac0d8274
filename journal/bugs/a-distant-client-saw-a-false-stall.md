# `status JOB` from a distant client showed a false stall

Status: fixed before it was released.
Cases: none

**Found by** independent testing of [the fix to a late stall](a-silent-leader-showed-late-to-status.md) (model-run), in 4 of 5 calls at a round trip of 250 ms.

**Cause.** Connecting to the ledger was charged to the one deadline, and the 0.75 s that remained did not cover a handshake with the leader.

**Fix.** Twelve round trips of the lookup are not charged, each as long as the next read took. Leaving a fixed 2.25 s passed the test, but failed on real processes at 300 ms. Now none of four calls at 250 ms showed a stall, and one of four at 300 ms on busy cores, which seemed to use up the whole deadline.

**Test.** `test_a_distant_client_has_time_to_greet_the_leader_after_greeting_the_ledger` in `tests/cluster/test_ledger_waits.py`.
