# `status` said `queued` while nobody led the cluster

Status: fixed.
Cases: the rest of a later find

**Found by** reading the fix for [nodes that have lost the ledger](no-stall-showed-when-only-the-nodes-lost-the-ledger.md), which mended only `wait`.

**Cause.** One flag meant two things: to wait 3.5 s for the job's coordinator, and to wait for every silent node. `status` cannot afford the second within 5 s, so it did neither, and took half a second without an answer for no news.

**Fix.** They are two flags. `status` and `jobs` wait for the coordinator, and show its absence as a stall. When all nodes refuse, the answer no longer waits for the coordinator at all. The replies of `cancel` and `restart` do not wait.

**Test.** `one_look_at_a_queued_job_shows_that_nobody_leads` in `tests/simulation/test_nodes_without_the_ledger.py`.

**Cost.** With a queued job and no leader, `status` and `jobs` take 3.5 s.
