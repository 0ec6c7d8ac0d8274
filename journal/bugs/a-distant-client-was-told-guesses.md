# A distant client was told that a dataset with a lost file was sound

Status: fixed.
Cases: none

**Found by** independent testing of the operator's tools (model-run). At a round trip of 350 ms, `dataset show` gave two copies of a file that had none, with status 0. At 300 ms, `status` showed a healthy cluster as catching up and stalled, without its datasets and notes. At 600 ms every node was down.

**Causes.** The client's waits were fixed, and connecting alone outlasted them. Only `status JOB` allowed for distance, by a rule of its own. After the wait, the client took the holders in the ledger for a count, and said nothing of it. It also called an erasure complete, although only the leader knows whether a restore has undone one.
The leader made the same guess after each change of version or nodes, until its next count.

**Fix.** `core/distance.py` has the one rule: a wait grows by 16 times what the quickest answer of a ledger member took beyond 50 ms. Handshakes count as answers, so a slow ledger does not pass for a distant one.
Without a leader, the client asks the nodes for their copies, calls no erasure complete, and sets `confirmed` to false. `status` notes that the coordinator is silent. The leader keeps the losses that it has counted until the next count, and a new leader confirms nothing before its first.

| Other measures of distance | Why not |
|---|---|
| The latest read of the ledger | A paused member would put off the news of a stall |
| The kernel's round trip | It ends at a proxy, and only Linux tells it |

**Cost.** At 600 ms a real stall shows 9 s later. A complete erasure shows as pending while there is no leader. The table of `dataset list` does not show `confirmed`.

**Test.** `tests/cluster/test_distance.py` and `tests/simulation/test_unled_datasets.py`. With real machines behind a delaying relay, 3 of 3 answers named the lost week at 350 ms, and `status` was right 4 of 4 times at 300 ms and at 600 ms.
