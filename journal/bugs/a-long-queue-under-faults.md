# A long or full queue fails under one fault

Status: open.
Cases: limits-2, limits-3, limits-4

**Found by** a model-run test of 94699a4e, on real processes. No remedy has been tried, since all three lie in how jobs are admitted and lined up, which needs one new design.

| How it shows | Cause | Remedy to try |
|---|---|---|
| With 990 tiny fits in the queue, the leader is killed once. No job ended in 60 s, in 5 of 5 runs, and three more leaders were deposed. With 200, jobs ended within 5 s. | A new leader wakes all inherited jobs together, and each `Allocation.take` goes through all that are awake, without a turn of the loop for the lease. A leader that has then given the other nodes up lets the whole queue stall and raise its epochs. | Inherited jobs enter the line asleep, and only the first stalls for want of machines. |
| `submit` raises `Busy`, and the job runs all the same. | `Control._write` races the leader against the client's own commit. The leader says "full", and the commit lands later. | A submission waits for a leader. Or the client settles its commit before it raises. |
| The bound of 1,000 unfinished jobs is passed: 1,644 after ten cuts of 5 s between the clients and the leader. | `Submit.carry_out` creates the job without the leader's count. | The same wait, or a count beside the key `turn`. |

**Tests.** The three of `tests/simulation/test_open_queue.py`, each expected to fail. The simulator's loop takes no time, so the first counts the looks and does not show the deposed leaders: a job costs 124 in a queue of 40, and 455 in one of 120.
