# A submission was refused as bad input while its own machine's nodes were starting

Status: fixed.
Cases: a later find

**Found by** independent testing of the core under faults (model-run).

**How it showed.** The input lay on each machine's own disk. The manual's timer starts the weekly script beside `node` at boot, and in one of two such starts `submit` ended with status 2: "only this machine has m3.parquet".
It did not say that the node was down, and it offered `--upload`, which would have fitted a third of the input.

**Cause.** The client compares its files with the machines'. While its own nodes are down, its files seem to be on no machine.

**Fix.** If the files that the cluster lacks may be on a silent machine with this machine's address, the client looks again for up to 30 s. After that it ends with 1, and names the machine to start.

**Not done: queueing the job at once,** which is what the tester's script asked for. An address does not prove that the node sees the client's files, as in a container on the host's network, and the job would then leave them out in silence.
The script starts the node only once `submit` has returned. A copy that starts it after 10 s passes.

**Test.** `test_a_command_waits_for_the_nodes_of_its_own_machine` in `tests/cli/test_which_files.py`.

**Cost.** Where the nodes stay down, the refusal comes 30 s later.
