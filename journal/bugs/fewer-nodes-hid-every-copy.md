# A restart with fewer nodes hid every copy of some files

Status: fixed. Cases: operator-8, storage-14.

Found by independent testing of the operator's tools (model-run). Testing of storage found it too. All copies of a file lie in the same slot of their machines, and nobody served or swept the slots beyond `--nodes`.

**Fix.** A slot that holds files still runs, as a node that takes no work. Refusing would have stopped a machine that only lost a core, and moving the files would have outdated the holders in every record.

**Test.** `tests/cluster/test_machine_starts.py`: `fewer_nodes_hide_no_file`. The script of storage-14 waited for exactly as many nodes as it had asked for. It was run with "at least as many", and nothing else changed.

**A wrong instruction.** The manual said that a drain and a restart are rid of such a node. A second independent tester (model-run) found it running again: a drain copies files and removes none.
The steps now remove its folder once it is safe to stop, as for a machine that is replaced. The program is unchanged, since a machine plans its nodes before it can ask the ledger, and a guess there would hide files again.
`a_drained_slot_goes...` follows the steps. The tester's script was run with that step added, and with an export of each job.

**Cost.** Those processes stay, and may be given copies, until they are drained and their folders removed.
