# A node that was away at a scrub kept its damaged copies for 12 more hours

Status: fixed.
Cases: a later find

**Found by** two independent checks (model-run): of clients' records and of the operator's tools.

**Cause.** A job was marked as scrubbed whoever had answered.

**Fix.** The record names the nodes that did not answer, and each is asked when it is back. That is every absent node, and not only the holders: a repair drops an absent node from the holders, and counts its copies again on its return. A scrub now reads what the nodes list, which includes third copies that the record lacks, and a repair follows it at once.

**Test.** `a_node_that_missed_a_scrub_is_scrubbed_when_it_is_back` in `tests/simulation/test_repair.py`.
