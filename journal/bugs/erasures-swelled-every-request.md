# After many erasures, an add deposed one leader after another

Status: fixed.
Cases: scale-1

Found by independent testing at the users' size (model-run), after a lead from the design review. With 400,000 erased riders and 64 nodes, an add had no end after 90 s and 18 changes of leader, and took 4.4 GB on a machine of 2.

**Cause.** Every range's request had all digests, and the leader encoded each on its event loop. The files' ranks and a fit's lists of options went the same way.

**Fix.** Such values are [handed out](../handouts.md) once. Files are sorted out and located in a thread.

**Tests.** `tests/simulation/test_handouts.py` counts the copies that each node sends, and runs random faults with every value passed on. `test_a_year_at_full_size.py` bounds the leader's bytes.
In one run of the case on three busy cores, the add ended after 18 s, with 0.70 GB and one leader.

**Cost.** A few round trips for a plan of over 1 kB. They were not timed.
