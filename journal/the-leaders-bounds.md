# The leader's bounds

What limits each of the leader's tables and waits, after [its queue had failed under faults](bugs/a-long-queue-under-faults.md). This comes from reading `protocol/jobs/`. The tests are in `tests/simulation/`.

| What | Its bound | Test |
|---|---|---|
| Unended jobs, each with a coordinator and a place in the line | 1,000, and 100 urgent ones. **Restarts can pass it.** | `test_job_service.py`, `test_full_queue.py` |
| Jobs that enter the line at once | 12, each for 1 s at most | `test_full_queue.py`, by what a job costs |
| Waiting jobs that are awake | 6, and any that may pass those | `test_long_queue.py` |
| Changes of one dataset that list the jobs | 9 | `test_full_queue.py` |
| A client's write | 15 s, in batches of 32 jobs | `test_job_service.py` |
| The wait for a node that a new leader has not heard | 3 s, or the patience at a start | `test_takeover.py` |
| A round through the ended jobs, once the nodes have changed | 2 s, and the turn that is under way | `test_long_history.py` |
| Changes that sweeps can ask for; other keys in the mirror | 4,096; 64 | None was added |
| Kept jobs | **None.** 100,000 take 1 GB. | `test_long_history.py`, for their time |
| An hour's page of deleted jobs | One ledger value, which is about 1.6 million ids | **None** |

## Pushed further

These ran once each, with four machines and 983 queued jobs. Both ran at the same time on four cores, so each had about two.

| | Changes of leader | The first job ended | Then |
|---|---|---|---|
| All machines are killed with their ledger, and started at once | 1 | 9 s after the kill | 31 had ended after 40 s. |
| A fit of 14 million rows runs beside the queue, and the leader is killed | 1 | 4 to 6 s after the kill | The large fit converged 28 s after the kill. |

## What would break next

**Ten times the turnover was not run,** since four cores end about 200 jobs a minute. Only the page of deleted jobs was timed, since every deletion rewrites it and every submission reads it:

| Deletions in the hour | Its size | To write it | To read it |
|---|---|---|---|
| 24,000, at today's best rate | 158 kB | 4 ms | 2 ms |
| 240,000 | 1.45 MB | 36 ms | 13 ms |

So 67 single deletions a second would need more than the leader's core by the end of an hour. Pages of a minute would mend that, but ids that are already on an hour's page must still be found.

## A healthy leader that was replaced

In one run at full size, a node took the lease 30 s after its cut had healed, while another machine was paused. The old leader's log was lost. Nine simulated runs of those faults without a job kept their leader.

The likeliest cause is a rule in `nodes/root.py`, and that is not confirmed. While every job is stalled, as that run's was, the leader lets a node that was set aside for a cut take over, since it may reach what the jobs need. A node stays aside for 30 s. No job is working then, so nothing was changed.
