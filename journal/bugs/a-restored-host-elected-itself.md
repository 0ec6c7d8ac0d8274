# A ledger host that was restored from a time with one voter served a second ledger

**Found** by a model-run tester of 94699a4e. The host was backed up after `cluster resume`, while it was the only voter, and later restored alone. It elected itself while the others were slow to start. It confirmed a revocation and accepted a job, and both were gone once the others served.

**The cause.** `may_vote` lets a minority of hosts vote with an old log, since they cannot elect one of their own. It counted today's hosts, but a log elects by its own seats.

**The fix.** A voter's log that knows fewer voters than a newer one does not vote. Once the others serve, it is set aside, and the host joins anew.

**The cost.** A host that crashed while others were being promoted joins anew too. If only two hosts vote by then, and it has also lost its log's end, the operator must say `cluster resume`. That was not seen.

**Not chosen.** Barring every old log with a single seat would stop a sole voter whose learners are ahead of its disk after a power cut.

**Test.** `test_logs_from_a_time_with_fewer_voters_do_not_elect_one_of_their_own` in `tests/cluster/test_ledger_seats.py`
