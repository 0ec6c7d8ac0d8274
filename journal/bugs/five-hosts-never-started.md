# A ledger of five hosts did not start with all five up

Status: fixed.
Cases: upkeep-5

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** After a stop of all, two hosts had empty disks, or databases ahead of their logs as after a restore. Nothing served, and `status` said to start any host that is down.

**Cause.** Of the three other hosts, one with a shorter log is held back, so that it cannot help elect its like. Two votes are no majority of five. The rule for going on unasked counted all three as able.

**Fix.** That rule no longer counts hosts that are held back, so the one with the most history begins a new line. It does so only if nothing is lost, as before.

**What was weighed.** Letting more hosts vote would be quicker. But seats may have been removed since a short log ended, and then two that are behind could elect one of their own.

**Test.** `test_hosts_that_all_answer_start_unasked_while_most_have_their_logs` in `tests/cluster/test_plain_restarts.py` tries every mix of empty, short and long logs on three, five and seven hosts. Exactly one way must lead on.

**Cost.** The other hosts set their logs aside and join anew.
