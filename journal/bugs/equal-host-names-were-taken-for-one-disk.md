# Machines with one host name were taken for one disk

Status: fixed.
Cases: storage-9a, storage-9b, operator-6a

**Found by** independent testing of saved state and of the operator's tools (model-run).

**How it showed.** Cloned machines, all named `ubuntu` and told apart by `--machine`, held the input on their own disks. With one of them down, a fit converged on
three of four files. With all up, a job said `loaded` before any block had a copy, and stalled for good when a machine was then lost.

**Cause.** `Member.host` was `socket.gethostname()`, and everything that asks "is this one host?" compared it: whether to wait for an absent machine, how many copies
to keep, whether blocks need copies, whose memory adds up, and whether a silence between two nodes can be a cut.

**Fix.** Only a local cluster, by its configuration, has stand-in machines. On any other cluster a node's `host` is its machine's name. That one line mends every use.
`copies_on_one_host` is a statement to the user and no decision, so it also counts machines that all listen on loopback addresses (`ports.fail_together`).

**Considered.** A flag for `share_a_host` alone would have left the memory check and the blame for cuts wrong. The kernel's boot id tells clones apart, but not
containers on one host, which have their own mounts.

**Tests.** `tests/cli/test_which_files.py`: `a_machine_with_the_host_name_of_the_others_is_waited_for` and `machines_with_one_host_name_say_loaded_only_with_copies`.
They run real machines, each with a folder of its own under one path (`own_disks.py`).

**Cost.** Several `elastic-cp node` commands on one computer now behave as separate machines: three copies, blocks copied in every job, and entries squeezed on their way.
