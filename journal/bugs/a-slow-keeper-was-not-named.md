# With two zones, a slow save named healthy machines

Status: fixed.

**How it showed.** In a simulation, m5's disk was slow. The job said `waiting for m2`, or `waiting for m0, m1, m2, m3 and 2 more`, and the manual says to drain those.

**Cause.** The coordinator names the nodes whose saves are late. With two zones, a save is also late if the only keeper in the other zone is slow.

**Fix.** It asks each late machine whose confirmations it lacks. If all are of one machine in another zone, that one is named in its place.

**Test.** `test_an_overdue_version_names_the_slow_keeper_and_not_those_who_wait_for_it`, which also drains that machine and sees the job end.
