# A client that reached no leader took restarted nodes for down, and could not upload

Status: fixed.
Cases: none; simulator seed 1310000062

**Found by** a run of fresh simulator seeds.

**How it showed.** All machines lost power. The next leader was cut off from the client and from two of the three others. The client reached those three, but tried for minutes to keep its file on one machine.

**Cause.** Without a leader, a client probes the roster's nodes, and counted only an answer that equalled the roster's entry. A node that has started again has a new incarnation, which only a leader that hears it writes down.

**Fix.** An answer counts if it has the node's id and is no namesake's. The client then uses the new incarnation.

**Tests.** `a_client_without_a_leader_uploads_to_nodes_that_have_restarted` in `tests/simulation/test_brief_stalls.py`, and the seed. It was not tried on real processes.
