# A mount that a later one hid was left out of a fit

Status: fixed.
Cases: none

**Found by** independent testing of the operator's tools (model-run). `taps/archive/2025` was mounted, and `taps/archive` came later. A fit ended with 0 and had 6,000 of 9,000 taps. `e85b66e` does the same.

**Cause.** A hidden mount stays in the kernel's table, and all who read that took a row for a mount that its path reaches. So the outer disk's empty folder passed for a rightly empty disk. The records of the nodes' disks and the watch on them read the same table.

**Fix.** `tensor/input/mounts.py` tells from each row's parent which mounts are hidden. The order of the rows does not tell, since a moved mount keeps its place. No path lies on a hidden mount. Below a data folder, one is waited for, also if the outer disk has no such folder, or if it was hidden before the nodes started.

**Cost.** A mount that is hidden on purpose below a data folder stalls the jobs that would search it, until the command in the message is run.

**Test.** `tests/listing/test_hidden_mounts.py`. With real bind mounts the fit now stalls, with and without the folder on the outer disk, and has all 9,000 taps if the order is right.
