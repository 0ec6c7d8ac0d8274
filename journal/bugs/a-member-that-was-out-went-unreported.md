# Nothing showed a ledger member that was out while the others served

Status: fixed.
Cases: later finds

**Found by** independent testing of the operator's tools (model-run). It made three other bugs silent: all nodes were `up`, and the ledger had lost its redundancy.

**Cause.** The hosts were asked only once the ledger had stopped.

**Fix.** The status of a cluster reads through each member, and has a note for each that does not serve, with that host's own complaint.

A related lead: with most disks empty, `resume` goes on from the one log that is left, which may lag. That takes the operator's word, because the disks may only be unmounted, but the advice did not say so. It does now, and the command [asks for `--lose-history`](resume-went-on-from-the-last-log-without-asking.md).

**Test.** `tests/cluster/test_ledger_seats.py`: `status_names_a_member...` and `the_advice_says_what_empty_disks_may_cost`.

**Cost.** One read for each member, and up to 3 s if one is silent.

**It named sound hosts.** An independent tester (model-run) delayed every fsync by 0.8 s, and `status` said that all three hosts did not serve, since none committed in 3 s.
A member that has a vote and a leader is now called slow, which it tells without its disk. `safe to stop` still needs a commit, but waits longer by twice what the ledger's answers have lately taken.
Test: `members_that_are_only_slow...`.
