# A restart with fewer nodes hid every copy of some files

Status: fixed. Cases: operator-8, storage-14.

Found by independent testing of the operator's tools (model-run). Testing of storage found it too. All copies of a file lie in the same slot of their machines, and nobody served or swept the slots beyond `--nodes`.

**Fix.** A slot that holds files still runs, as a node that takes no work. Refusing would have stopped a machine that only lost a core, and moving the files would have outdated the holders in every record.

**Test.** `tests/cluster/test_machine_starts.py`: `fewer_nodes_hide_no_file`. The script of storage-14 waited for exactly as many nodes as it had asked for. It was run with "at least as many", and nothing else changed.

**Cost.** Those processes stay, and may be given copies, until they are drained and the machine restarts.
