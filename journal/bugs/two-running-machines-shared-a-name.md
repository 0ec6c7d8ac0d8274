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

## The fix was broken, and mended

Independent testing of this fix (model-run) got 21,884 of 27,339 nonzeros, converged, in two ways.

**A refused twin took the name.** The manual's unit starts a refused machine again every 5 s. When the first machine rebooted or paused, the twin was judged afresh, taken for a machine that had moved, and its stand-in was dropped. The refusal had been evidence that there are two, and it was not used. Now a node that has a stand-in under its name stays refused until it is renamed, or one of the two is forgotten. It is refused at once, so its restarts no longer hold up epochs for a patience. A new leader hears heartbeats before it has read the roster, so it turns such a node out when it does.

Letting the twin in, with a stand-in for the first, would also keep the count. But the name would then change hands at each reboot, under jobs that have listed files by it.

**Twins behind one address** had the same `home`. It now has the machine's first port too, and a second stand-in at one address is named with its port.

**Test.** `tests/simulation/test_namesakes.py`, and the refusal in `tests/cli/test_twins.py` at the first machine's own address.

**Cost.** If the wrong one of the two was refused, stopping the other is not enough: it must be forgotten too.
