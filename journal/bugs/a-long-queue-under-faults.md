# A long or full queue fails under one fault

Status: fixed.
Cases: limits-2, limits-3, limits-4

**Found by** a model-run test of 94699a4e, on real processes.

## A refused job ran, and the bound was passed

**How it showed.** `submit` raised `Busy`, and the job ran all the same. Ten cuts of 5 s between the clients and the leader left 1,644 unfinished jobs, where the bound is 1,000.

**Cause.** There were two ways in. A client whose leader was late also committed its job to the ledger itself, without a count. Both ways ran at once, "since the request is safe to repeat". A repeat is safe only if every attempt would decide alike, and with a bound they do not.

**Fix.** Both ways now make the same transaction, and it has the count.

- The ledger keeps [a list of the unended jobs](../the-list-of-unended-jobs.md). A job is created only if that list has room, and only if nobody has written it since it was counted. So a deposed leader cannot pass the bound either.
- A refusal speaks only for one attempt. Another may be on its way to the ledger, or lie in a paused leader's socket. So a client that has made more than one withdraws them before it raises `Busy`. That enters the id as deleted, unless the job exists by then, and is then the answer.

| Tried or weighed | Why not |
|---|---|
| One way in: a submission waits for a leader. It was built first, at `57377f31`. | 23 tests failed, and rightly. A job that is submitted while the nodes are down or cut off from the ledger is promised to show as stalled, and to run later. It also did not end the ghost, since a request is repeated at the next leader. |
| A count that every job's end lowers | All ends would write one key, so no two could share a transaction. |
| The leader enters every refused id as deleted | A crowd that is being refused would write to the ledger as fast as it can ask. |

**Cost.** A submission also writes the list, which has up to 1,100 ids.

## A restart passed the bound

It now counts the list as a submission does. It too may have a second attempt on its way, so a refusal must be final. The transaction therefore writes the request's token into the record and leaves the job ended, and a later attempt finds its token spent. That costs one write for each refused restart. The refusal always says to try again in 10 s.

## The list could lose a restarted job

**Found by** a model's reading of `shorten_the_list`, and then shown in the simulator. The job stayed `queued` in the ledger, but was missing from the list. So it did not count against the bound or show in a listing without a leader, and a new leader found it only with the ended jobs.

**Cause.** The leader drops the jobs that have ended by its copy, and its transaction compared only the list. After a client's own write it could read the new list beside the old record. If it then learnt of the new head before it committed, nothing in the transaction was out of date. Every submission drops jobs in the same way.

**Fix.** A transaction that rests on the copy names the copy's generation, and fails if another has written since. Comparing a thousand records instead would pass etcd's 128 operations.

## One failure of the leader stopped a long queue

**How it showed.** With 990 tiny fits queued, the leader was killed once. No job ended in 60 s, in 5 of 5 runs, and three more leaders were deposed.

**Cause.** A new leader woke all inherited jobs together. Each was compared with all that were awake, with no turn of the loop for the lease. A leader that had then given the other nodes up let each waiting job leave the line, raise an epoch and stall by itself. When the nodes returned, they all came back together.

**Fix.**

- Jobs enter the line twelve at a time (`epochs/entrance.py`), whether they come from a takeover, a stall or a burst. A job that has had its turn does not wait.
- A job that finds its turn far off sleeps at once. Before, it stayed awake until the next sorting, up to 0.2 s later.
- A job that enters wakes only the waiting jobs behind it.
- Without a second machine a waiting job keeps its place and shows the reason. The sleepers copy it.

The report's remedy was to start inherited jobs asleep. We did not build that: a job sleeps behind one of its own size, and an inherited job's size is unknown until it has looked. So a small job would have slept behind a large one that it may pass.

**Measured** with four machines on four cores of a busy host, and 966 jobs queued. After the kill there was one change of leader, and the first job ended within 2 s. Ten had ended after 10 s, and 26 after 20. The leader's loop was busy for about 60% of the first 10 s, in which it goes through the queue.

**That fix cost a running job its turn** when one of two machines restarted: 11 of 12 cases of a test in `test_brief_stalls.py` failed.
The waiting jobs now kept their places, while the running one still left the line for its stall, so they asked first when the machine returned.
Now a job that has had its turn also keeps its place while there is no second machine (`Turn.step_aside`).

## A dataset's line of changes was a square too

Found by reading. Each waiting change listed all kept jobs four times a second, and wrote its record whenever the first in line ended. In the simulator, 60 drops made 1,107 listings in 5 s. Now only the first nine list the jobs, and only the unended ones. The others look at the leader's memory once a second.

**Tests.** `tests/simulation/test_full_queue.py`.
