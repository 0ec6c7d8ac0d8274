# `drain --undo` and `forget` of a machine left its nodes drained

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**Cause.** Both removed only the very name that was typed, though a node can be drained by its id or by its machine.

**Fix.** A machine's name covers its nodes. Undoing one node of a drained machine is refused, with the command that works.

**Test.** `undoing_or_forgetting_a_machine_leaves_none_of_its_nodes_drained` in `tests/simulation/test_drains.py`.
