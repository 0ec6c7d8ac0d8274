# A sum left out the machines that a new leader had not yet heard of

Status: fixed.
Cases: none; simulator seed 1000000040

**Found by** the simulator's random faults, while other fixes changed its timing.

**How it showed.** Just after a takeover, a margin of input on six machines' own disks was summed from two of them.

**Cause.** The leader answered `ListNodes` before it had read the roster, and the client took that list for all machines that may hold files.

**Fix.** A client's census reads the roster from the ledger itself.

**Test.** `a_sum_does_not_trust_a_list_of_nodes_that_lacks_some_of_the_roster` in `tests/simulation/test_machine_faults.py`.
