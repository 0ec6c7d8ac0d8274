# A new client wrote through an earlier release's leader

**Found** by `tests/upgrade/test_strangers.py`, once 94699a4e had joined the releases that it runs against. A submission by today's client was accepted by a leader of 94699a4e, which drops the fields that it does not know.

**The cause.** I had raised the stored formats, and not the wire's number in the handshake.

**The fix.** The wire is 8, so the two releases' processes do not talk. The client then goes to the ledger, and its stall says to upgrade the machines.

**What failed.** I did not know of that number, and first had `LeaderLink` pass over a lease of another format. That would have left old and new nodes talking to each other. Its first form also asked the wrong registry after a race of two reads, and passed over a sound leader once. `test_a_job_that_the_ledger_lost_while_no_node_ran_is_missed[1]` showed that, and I first took it for the known gap in noticing a ledger that went back. An earlier entry of the changelog named the wire.

**Test.** `test_a_new_client_writes_nothing_that_an_earlier_leader_cannot_read[94699a4e]`
