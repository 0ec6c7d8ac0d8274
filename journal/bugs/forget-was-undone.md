# `cluster forget` succeeded and was undone

Status: fixed.
Cases: design-5; simulator seed 1005029283

**Found by** the simulator, and shown on real processes by a review of the design (model-run).

**Cause.** The leader wrote back every node that it believed alive. After a slow write or a pause, that belief was older than the `forget`.

**Fix.** It checks each node as the write is made. A node that has left the roster while it seemed alive is enrolled again only if it is still heard a patience later, and is dropped if it is given up first. A list of forgotten incarnations in the roster would also work, but grows, and would shut out for good a node that was only cut off.

**Test.** `a_machine_that_is_forgotten_while_the_leader_stands_still_stays_forgotten` in `tests/simulation/test_leader_duties.py`.
