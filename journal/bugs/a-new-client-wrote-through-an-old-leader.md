# A new client wrote through an earlier release's leader

**Found** by `tests/upgrade/test_strangers.py`, once 94699a4e had joined the releases that it runs against. A submission by today's client was accepted by a leader of 94699a4e.

**The cause.** A client refuses to write to a ledger whose lease has another format, but only when it writes there itself. 94699a4e is the first release whose leader takes clients' writes, so that way had never met a stranger. Such a leader drops the fields of a request that it does not know.

**The fix.** `LeaderLink` follows only a lease of this release's format. The client then goes to the ledger, and is told to upgrade the machines.

**What failed.** The first form asked the registry for the format after a race of two reads. If another caller's read had won, that registry had read nothing, and a sound leader was passed over once. `test_a_job_that_the_ledger_lost_while_no_node_ran_is_missed[1]` showed it. I first took that for the known gap in noticing a ledger that went back.

**Test.** `test_a_new_client_writes_nothing_that_an_earlier_leader_cannot_read[94699a4e]`
