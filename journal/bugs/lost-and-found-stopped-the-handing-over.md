# With `lost+found` in `nodes/`, SIGTERM handed nothing over

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Nodes ran as the service's user, and `nodes/` was the top of a disk. Three spot machines of five stopped at once on their notice, and a dataset's file had no copy left.

**Cause.** The stop asked every entry of `nodes/` for its lock, and root's folder refused. Three places listed a machine's node folders, and only one of them kept to numbers.

**Fix.** `disk.node_folders` is the one list. The copy onto a late mount skips `lost+found` too; that was found by reading, and has no test.

**Test.** `test_lost_and_found_among_the_nodes_stops_no_handing_over` in `tests/cluster/test_operators_steps.py`.

**Cost.** None.
