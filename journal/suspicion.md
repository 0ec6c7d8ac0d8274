# Telling a failure from load

[One tree](one-tree.md) has replaced the observers: a node's neighbours in it now give the second opinion. [The waits are now shorter](cheaper-failures.md).

## The problem

On 512 busy one-core machines, two of three clean jobs reported "no answer from" over 100 nodes. Yet a machine that really was paused held everyone up for 8 s, and one that came back
stalled the job for 7 s while 490 nodes "could not reach" it. The logs held nothing, so the causes below come from reading the code. Each was then reproduced in a test.

| Cause | Change |
|---|---|
| Only the leader judged, and it is a busy worker. Heartbeats that queued before it looked like silence. | Observers |
| A node whose heartbeat timed out sent no more until the leader called it, which could take a new TLS connection. | Heartbeats never stop |
| A leader that stood still for 2 s named every node. | It holds its answer to `status` for one round of heartbeats, and then names only who is still missing |
| A machine that lost power resets its old connections at their next use. The failed call then counted as a cut for as long as its repeat waited, up to 7 s at 512 nodes. | The transport sends such a call again on a new connection, and a greeting behind any repeat shows that it got through |
| A new leader waited a whole patience for its silent predecessor. | The predecessor's observers report it in their first heartbeat |

## Options

| Option | |
|---|---|
| A shorter patience | More false stalls, which were the other half of the problem. |
| Judge lateness against the other nodes' | Covers a slow loop, but not a full link that delays a fifth of the connections. |
| SWIM's indirect probes: when a node is late, the leader asks others to call it | The question goes through the busy leader, for hundreds of nodes at once, and the calls use cold paths that can take seconds. |
| Observers vouch for whom they hear | With a fifth of the heartbeats late, a node and both observers are late together for 4 nodes of 512. |
| **Two fixed observers report whom they miss** | Chosen. A verdict needs a message to arrive, so load at the leader can delay one and never cause one. |

Only the last was built. A node that only the leader misses holds a job up too. It shows after 4.25 s if very few nodes are late, or nearly all; in between, load is the likelier cause.

A frozen event loop cannot be told from a pause. So the wait grows to 1.5 times the longest silence that any node, or the leader, has come back from in the last 30 s. The first freeze of
3 s still costs an epoch, which is cheap since a recovery resumes from memory.

## Result

Simulated, with 40 machines and the heartbeat interval and patience of 512. Seconds from the fault until the job runs in a new epoch, over three seeds:

| Fault | Before | After |
|---|---|---|
| A worker is paused | 7.1–8.0 | 2.8–3.0 |
| A worker is killed | 0.6–1.5 | 0.5–0.6 |
| The coordinator is killed | 1.4–2.3 | 1.4–1.6 |
| The coordinator loses power | 16.3–17.2 | 3.1–3.3 |

With 48 real nodes, TLS and etcd on three cores (`benchmarks/failures.py`, one run), the next step came 4.2 s after a worker was paused, 4.5 s after the coordinator was, and 2.7 s after it was killed.

The cost: each node makes and answers about four more calls a second. Nodes that share a host have no observers, since they share its load as well, and up to 32 nodes the patience is about 4 s anyway.
