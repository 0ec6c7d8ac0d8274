# One hung disk of three held up a fit for 60 s, and then for 120 s

Status: fixed.
Cases: `second_hang.py`, from independent testing of the core (model-run).

**How it showed.** On three machines with one hung disk, a fit of 2 s took 74 s, and after a second hang 133 s. e85b66e took 13 s. The stall showed after 21 s and named no machine.

**Causes.** [The wait for a third copy](a-loaded-job-did-not-outlive-two-machines.md) held for every job, also one that had never said `loaded` and so had promised nothing of two machines. Only writing and scoring were searched for a machine to name. And a write that ended late doubled the disk's patience for over three hours.

**Fix.**

- A job that is not loaded waits for a third copy only while there are more machines to ask. Before it says `loaded` it stops doing so, and has the copies made of its latest version, of each finished rank's, and of any that was on its way to the ledger.
- A keeper whose copy is awaited is asked for its free bytes. If it does not answer in 3 s, the stall names it. One that answers, as on a full link, is named after 20 s.
- A write so quick that the late ones would now end in time takes the doubling back for writes.

**What remains.** A loaded job on exactly three machines still waits until the disk refuses or is drained. Committing sooner would make it depend on two machines. It waits [60 s at most](../promises-that-were-reworded.md), plus 1 s per MB, also if the disk has hung before.

**Rejected.** A fixed limit on the coordinator's wait cannot tell a hung disk from a full link, and would bring the exception to the promise back.

**Cost.** Both fits now take 14 s, of which 8 s are the wait for the hung disk's listing. A job that ends before it is loaded may have two copies of its result until the next repair, as in e85b66e.

**Tests.** The first four in `tests/simulation/test_unsound_disks.py`. The second guards the promise, and passed before too.
