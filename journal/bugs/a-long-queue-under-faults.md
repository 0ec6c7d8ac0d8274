# A long or full queue fails under one fault

Status: fixed.
Cases: limits-2, limits-3, limits-4

**Found by** a model-run test of 94699a4e, on real processes.

## A refused job ran, and the bound was passed

**How it showed.** `submit` raised `Busy`, and the job ran all the same. Ten cuts of 5 s between the clients and the leader left 1,644 unfinished jobs, where the bound is 1,000.

**Cause.** There were two ways in. A client whose leader was late also committed its job to the ledger itself, without a count. Both ways ran at once, "since the request is safe to repeat". A repeat is safe only if every attempt would decide alike, and with a bound they do not.

**Fix.** The client's own way is deleted, and a submission waits for a leader. That was not enough, as we had first thought:

- A deposed leader may still write, and counted with an old list. So the count is now a part of the transaction that creates the job, which fails if anyone has added a job since.
- A client repeats its request at the next leader. The first attempt may still lie in a paused leader's socket when the second is refused. So a client that has made more than one attempt withdraws them before it raises `Busy`. That enters the id as deleted, unless the job exists by then, and is then the answer.

| Rejected | Why |
|---|---|
| Both ways, with a count that every job's end lowers | All ends would write one key, so none could share a transaction. The two ways could still disagree. |
| The client's way only if no node runs | A client that is cut off from the nodes cannot tell that from none running. |
| The leader enters every refused id | A crowd that is being refused would write to the ledger as fast as it can ask. |

**Cost.** While nobody leads, a submission shows a stall, and fails after its stall timeout or a minute. It used to be queued. Cancelling and deleting still work without a node, since any two attempts at those decide alike.

## One failure of the leader stopped a long queue

**How it showed.** With 990 tiny fits queued, the leader was killed once. No job ended in 60 s, in 5 of 5 runs, and three more leaders were deposed.

**Cause.** A new leader woke all inherited jobs together. Each was compared with all that were awake, with no turn of the loop for the lease. A leader that had then given the other nodes up let each waiting job leave the line, raise an epoch and stall by itself. When the nodes returned, they all came back together.

**Fix.**

- Jobs enter the line twelve at a time (`epochs/entrance.py`), whether they come from a takeover, a stall or a burst. A job that has had its turn does not wait.
- A job that finds its turn far off sleeps at once. Before, it stayed awake until the next sorting, up to 0.2 s later.
- Without a second machine a waiting job keeps its place and shows the reason. The sleepers copy it.

The report's remedy was to start inherited jobs asleep. We did not build that: a job sleeps behind one of its own size, and an inherited job's size is unknown until it has looked. So a small job would have slept behind a large one that it may pass.

**Measured** with four machines on four cores of a busy host, and 966 jobs queued. After the kill there was one change of leader, and the first job ended within 2 s. Ten had ended after 10 s, and 26 after 20. The leader's loop was busy for about 60% of the first 10 s, in which it goes through the queue.

**Tests.** `tests/simulation/test_full_queue.py`. The test of a refused job used to mend its cut when the client's own commit was sent. There is no such commit now, so the cut also mends after 10 s. A test in `test_tickets.py` holds a submission back at the method that now sends it.
