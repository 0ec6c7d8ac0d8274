# The queue was ordered by the clients' clocks

Status: fixed.
Cases: none in the first list; `queue_by_the_clients_clock.py` of the later testing

**Found by** independent testing of the core under faults (model-run).

**How it showed.** A job from a client whose clock was five minutes ahead started after two later ones.

**Cause.** The queue and the list of jobs were sorted by `submitted_at`, which is the client's wall clock.

**Fix.** Each submission takes a number from a counter in the ledger. Jobs of earlier releases have 0, and so come first, in their old order. A sum for `anomalies` has no record, and comes after the jobs that the leader knew of when it asked. The ledger's revisions would not do, since SQLite counts them by key. A number from the leader would not order jobs that arrive while there is none.

**Test.** `tests/simulation/test_submission_order.py`.

**Cost.** One more read and write of the ledger for each submission.
