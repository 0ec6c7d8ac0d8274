# One ledger host that lost its large packets could stop the whole ledger

Status: fixed.
Cases: none

**Found** while tracing [the late faults](a-fault-on-full-links-shows-late.md).

**How it showed.** `nft` dropped the packets above 1,000 bytes from the first of three ledger hosts. In two runs a client's read then failed after its 30 s, though every host said `ready`. In two others the ledger went on.

**Cause.** That member led etcd. Its heartbeats are small, so nobody calls an election, and its first large entry holds up all later ones. A proxy that stops only the leader's large packets repeats it.

**Fix.** A host watches its own member. If that leads, has entries beyond the last committed one, and commits nothing for 5 s, the host pauses it for 3 s, and the others elect another (`stuck_leader.py`).
A transfer of leadership needs a follower that has caught up. A pause needs nobody, touches no disk, and is a fault that the ledger must survive anyway.

**Test.** `the_ledger_goes_on_when_its_leader_loses_its_large_packets` in `tests/cluster/test_ledger_waits.py`.

With real machines in network namespaces and `nft`, on busy cores, one run each:

| etcd's leader loses | `submit` took | The job converged after | Paused |
|---|---|---|---|
| What it sends | 20 s | 36 s | Once |
| What it receives | 27 s | 41 s | No |

**Also found.** If the host's node leads the cluster, it keeps its lease and its open connections, but a new client cannot shake hands with it. `submit` then waited for 60 s and said nothing.
It now shows a stall (`a_submission_shows_a_stall_while_the_leader_renews_its_lease_but_cannot_be_called`). The wait remains: in one run `submit` took 67 s, and the job converged after 108 s.

**Cost.** Each host asks its own member for its status once a second. An entry that needs over 5 s to cross a thin link between ledger hosts looks the same, and costs elections. So the 5 s double with each pause of the last ten minutes. That case was not run.
