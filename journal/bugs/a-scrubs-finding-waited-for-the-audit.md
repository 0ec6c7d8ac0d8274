# Damage that a scrub found during a repair waited for the next audit

Status: fixed.
Cases: none

**Found by** `test_a_node_that_missed_a_scrub_is_scrubbed_when_it_is_back`, when a change of timing made a scrub and a repair meet.

**Cause.** The scrub makes the repair due. A repair that was under way had listed the disk before some of the damage was known, and at its end it overwrote that call.

**Fix.** `Rota.make_due` outlasts a turn that is under way.

**Test.** `tests/simulation/test_rota.py`. The test that showed it is unchanged.

**Cost.** One more listing after such a meeting.
