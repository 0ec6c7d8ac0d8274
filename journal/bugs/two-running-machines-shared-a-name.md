# Two running machines with one name were taken for one, and a partial tensor converged

Status: fixed.
Cases: operator-6b

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A clone of a machine started beside it. Neither was refused, `status` showed one, and the other's input files were left out.

**Cause.** A known id with a new incarnation was always a restart, and the earlier incarnation's heartbeats were then dropped for good.

**Fix.** A node reports its machine's address and data folder. One whose machine is alive elsewhere is not taken in, and no job begins meanwhile. If the first machine is given up, it has moved. If it is still heard a patience later, the second is told to end, and `node` exits with 2. A check in `node` before it starts would miss clones that boot together.

Refusing is not enough, since the next job would still fit three files of four. So the roster keeps a stand-in, `NAME@ADDRESS`, which a listing waits for like any machine that is down. It goes when that machine joins under its own name, or is forgotten.

**Test.** `tests/cli/test_twins.py`, on real processes.

**Cost.** A machine that changes its address or data folder within seconds joins only when its earlier self is given up. If the first machine is paused for that long as the clone starts, it is the first that is refused when it wakes.
