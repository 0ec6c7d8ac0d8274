# `status JOB` from a distant client showed a false stall

Status: fixed before it was released.
Cases: none

**Found by** independent testing of [the fix to a late stall](a-silent-leader-showed-late-to-status.md) (model-run), in 4 of 5 calls at a round trip of 250 ms.

**Cause.** Connecting to the ledger was charged to the one deadline, and the 0.75 s that remained did not cover a handshake with the leader.

**Fix.** At least 2.25 s remain after the lookup. That is a balance: a client that is much farther away can still run out of them.

**Test.** `test_a_distant_client_has_time_to_greet_the_leader_after_greeting_the_ledger` in `tests/cluster/test_ledger_waits.py`.

**Cost.** After an election of 2 s in etcd, a silent leader shows 0.75 s later.
