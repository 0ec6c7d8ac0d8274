# A new client wrote through an earlier release's leader

**Found** by `tests/upgrade/test_strangers.py`, once 94699a4e had joined the releases that it runs against. A submission by today's client was accepted by a leader of 94699a4e.

**The cause.** A client refuses to write to a ledger whose lease has another format, but only when it writes there itself. 94699a4e is the first release whose leader takes clients' writes, so that way had never met a stranger. Such a leader drops the fields of a request that it does not know.

**The fix.** `LeaderLink` follows only a lease of this release's format. The client then goes to the ledger, and is told to upgrade the machines.

**Test.** `test_a_new_client_writes_nothing_that_an_earlier_leader_cannot_read[94699a4e]`
