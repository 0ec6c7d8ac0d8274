# A round that lacked a restarted block's gain could still end a fit

Status: fixed.
Cases: none

**Found by** `tests/faults/test_disks.py`, once, on a loaded host: "a fit converges only at rest" was broken. The record was lost, so that this was its cause is an inference.

**Cause.** A new worker's first estimate shows no change, so its round's pace is too low by the block's share. [The first remedy](../second-readings.md) had the controller count such a block as late when it let it in. But only a step carries the controller's state to the next epoch. If the epoch ended before the block's first exchange, the next controller took it for any survivor. The test does just that: a machine goes, and its return ends the next epoch. The remedy also missed a first estimate in a step that ends no round.

These small fits end with a residual of 0.8 to 0.97, so a fifth of the pace decides.

**Fix.** The worker says so itself. `Tally.restarted` has the entries of the blocks whose gain is missing, and a round that lacks over a 32nd cannot end the fit. The controller no longer has to remember anything.

**What did not find it.** 900 fits in one process with random delays, losses and new controllers, judged by the checker's rule, and six runs of the test. Two epochs must end within one period, and that period must be the last.

**Test.** The last two in `tests/model/test_lost_blocks.py` failed first.
