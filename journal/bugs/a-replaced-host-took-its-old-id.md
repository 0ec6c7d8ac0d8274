# A replaced ledger host took its old member id, never served, and blocked every later replacement

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** With five hosts, one of them slow, an empty host joined and stayed a learner for good. etcd takes one learner at a time, so the next replacement never joined.

**Cause.** A new member does not take its id from the answer to `member/add`. It asks the first peer for the member with its URL, and a peer that lags still has the removed one. etcd then ended once and ran for ever, so it never counted as failing.

**Fix.** A host that joins waits up to 30 s until each serving member lists its new id. And a learner checks every second that the id in its log has a seat, by a member that has just committed; if not, it joins anew. The wait alone would miss a longer lag. The check alone could repeat for as long as a member is slow.

**Test.** `tests/cluster/test_ledger_seats.py`: `a_learner_whose_log_has_an_id_without_a_seat...`. The wait is shown only by the tester's script.
