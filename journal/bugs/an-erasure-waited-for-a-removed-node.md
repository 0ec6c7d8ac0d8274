# After `--nodes` was lowered, an erasure stayed pending

Status: fixed.
Cases: upkeep-9a, upkeep-9b

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** `erasure: pending on m3`, while m3 ran and could not be forgotten.

**Cause.** The removed node stayed in the roster, and an erasure waits for every node's disk.

**Fix.** The machine forgets such nodes when it starts. It knows them from its disk records, and it would run a node for any folder that has files. One whose disk is not mounted is kept. The leader could not do this: to it a removed node looks like one that fails to start.

**Test.** `test_an_erasure_does_not_wait_for_a_node_that_its_machine_no_longer_has` in `tests/cluster/test_operators_steps.py`.

In upkeep-9a the node held no file, so it is now forgotten before the script can drain it. That case was run with a fit on every node added first.

**Cost.** Such a machine reads the roster at each start.
