# One placing decided that a job was too large

Status: fixed.
Cases: core-2a, core-2b, core-3

Found by independent testing of the core (model-run), in three forms.

- A pause of 6 s during the load failed a job as "too large for the cluster". The lost block had gone to a survivor, and stayed there when its machine came back.
- A small newcomer got a lost block, and stalled a job for which the other survivors had room.
- A job that needs every machine failed beside one small job, with no fault. It had fewer workers, but all nodes were its readers, which passed for all having blocks. Or it got all nodes, and kept the refused grid.

The project's own records had a fourth: a node whose disk took no spills stalled the job, though others could have taken its block.

**Cause.** Placing ignored memory and disks, and no second placing or cut was tried.

**Fix.** [Placing by room](../placing-by-room.md). A job is too large for the cluster only once it has had every worker.

**Tests.** `tests/simulation/test_placing.py`. The test of a job that waits for a disk, in `test_spilling.py`, had asserted the fourth form. Its job now needs every machine.

**Cost.** A load that is cut anew reads its input again. On machines of unequal memory, a job that is too large can load more than once before it is refused.
