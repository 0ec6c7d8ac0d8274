# What a failure still cost

Four failures on 512 machines cost 8 to 12.8 s, against a limit of 12. We traced each kind in the simulator, on 64 machines with the patience of 512. The recovery itself took 0.14 s. The rest was waiting.

## Waiting for a verdict

Seconds from the fault until the workers start again, over four seeds:

| Fault | 3c045e6 | Now | By what |
|---|---|---|---|
| An owner is killed | 0.13–0.14 | 0.14–0.15 | |
| An owner is paused | 2.6–2.7 | 1.7–2.1 | The shorter wait |
| A speaker of the tree is paused | 2.8–3.0 | 1.7–2.1 | The same |
| Several machines lose power | 2.6–2.8 | 1.7–2.3 | The same |
| The coordinator is killed | 1.2–1.4 | 0.15–0.28 | The new leader calls the nodes below the old one at once. It had waited a second for a dead speaker to bring them. |
| The coordinator is paused | 2.8–3.0 | 2.7–2.9 | Unchanged: a wrong takeover ends every job's epoch |

How can survivors keep stepping while a machine is paused?

| Option | |
|---|---|
| They train on without an exchange | Useless under EM, which gains only from new shared rows |
| A standby owner takes over within the epoch | It needs the same verdict, and then does what a new epoch does in 0.14 s |
| **Give the node up about as soon as a recovery is cheaper than more waiting** | Chosen: 2 s for jobs past loading. A load waits 3 s, since a wrong verdict there costs a reading of the input. |
| The same at 1.75 s | 0.25 s better. But the parent's and the leader's clocks both tick at 0.25 s, and a pause of 1.2 s was judged a failure. |
| Start the survivors before the lost block is fetched | Not built. A first step without a barrier was tried: a block that joined four steps late knocked the center back, and the fit took 16 exchanges in place of 13. |

A node that is only missed by the leader, and speaks through another host, still gets the whole patience: a path that has been idle can take seconds to wake, and a paused speaker must not take its row along.
That also showed that a paused machine of many nodes had always cost the whole patience, 8 s at 512 nodes, since no neighbour on another host could miss it. It now costs 3 s.

The cost: a healthy node that freezes for about 1.5 s in training ends an epoch, and is listed as a failure. Four clean jobs on 64 VMs had no node missed. It is not counted on 512.

## On real nodes

| Cluster | Result |
|---|---|
| 64 VMs, the four failures, one run on 5991b2e | 16.5 s against 9.0 clean. The first kill came before the copies, and cost a reading: 2.1 s. The coordinator's cost 0.9 s, and the last silence 2.0. |
| 64 nodes with TLS and etcd on three cores (`benchmarks/failures.py`), one run each, verified | A step came 1.0 s after an owner was killed (1.5 on 3c045e6), and 2.6 s after one was paused (3.1). Only the four true failures were listed, also when the paused node returned. |
| 30 million nonzeros on three nodes and cores, a kill every 3 to 5 s (`benchmarks/kills.py`) | 1.2, 1.4 and 1.5 times the clean time |

After a coordinator's kill the job ran again in 0.8 s, but `status` took up to 2.8 s to answer. Finding no leader, it began a handshake with every node, only to learn whether any ran. It now asks three first. One more run then showed the stall after 0.12 s, and a step after 1.1 s (1.8 on 3c045e6).

## Two blocks on one core

A lost block went to a node that had one, so every later barrier, the score, the last refit and the export waited for twice the work. Now one node in 64 gets no block, the leader first. So the loss of 1% of the machines
finds room, and a killed coordinator loses no block. It costs 1.6% of every pass, and the block crosses the network. On 64 VMs two clean jobs took 10.1 and 8.3 s, against 10.2 and 8.5 without. **The gain is reasoned, not measured**: `--grid` gives a job without spares to compare.
Grids that split several modes keep all nodes, since they need a number with many factors.

## The stopping rule and the momentum

[We had left both out](gaps-between-failures.md#the-stopping-rule), since a new replica gauges another sample and a refit moves the loss. But differences within an epoch are sound. So the controller keeps the last
three rounds as differences, and its paces, and joins them to the next epoch's first round. Survivors hand their momentum to their new replicas, by reference: a period that had begun is started from the same point again.

Exchanges until `converged`, on planted tensors in 4 blocks of which one is lost every two steps. Two seeds; a dash is over 200.

| | Clean | Before | With the trend | And the momentum |
|---|---|---|---|---|
| Poisson, rank 8 of 10 | 5, 5 | 19, 65 | 7, 9 | 7, 9 |
| Huber | 12, 11 | –, – | 17, 15 | 17, 15 |
| Bernoulli odds | 28, 42 | –, – | 45, 43 | 39, 41 |
| Poisson, rank 8, with no search | 38, 36 | | 73, 51 | 27, 23 |
| Poisson, rank 12, with no search | 41, 39 | | 31, 33 | 23, 23 |

We had blamed the momentum for the extra exchanges. After a search it hardly matters, and the trend is the whole gain. No fit in the last column ended over 0.00004 below the clean one.
Gaussian fits with no search ended in other optima either way, up to 0.04 better and 0.012 worse. Epochs of one step still have no difference to go by.

## A load that never ended

A lost block costs a whole reading, however few are lost. On a small cluster such a load ended by accident: nodes that fail three times are set aside, so the blocks gathered on the others. With that switched off, as on
a cluster where no node is hit so often, a reading of 4.8 s and a kill every 3 s, none of ten simulated loads ended in 30 kills.

| Option | |
|---|---|
| Put a lost block on a node that has one, so that kills miss | The build, which must fit between two failures, grows with the pile |
| Store finished drafts | A format and a ledger entry for something that lives for seconds |
| **From the third failure, send each row to a twin of its block too** | Chosen. Receipts already let any node's draft stand for a block. All ten loads ended, after 6 to 14 kills. |

It costs twice the rows' memory and traffic, only in such a load, and is left out if memory is short.

## A paused ledger host

Three stalls had taken up to 5.7 s to show. Pausing the coordinator's machine, with etcd's leader on it, repeated that on three machines: 5.2 and 5.6 s. The client's waits were added up: the ledger's election,
3.5 s for the leader, a roll call and another reading. They now share one deadline. Under the same faults the slowest of 11 took 3.6 s.

Three smaller causes went too. A write waited 2 s for a paused member, and is now hedged like a read. A searching job's status left out what the leader suspected. And a node below a paused speaker was
suspected only after 4.25 s; every node now is after 3.

## Rare ends of a load

| Simulator seed on 3c045e6 | Cause |
|---|---|
| 1000760421 | A job learned of a hung mount from one node, got a share with another node of that machine, and waited again. It now remembers the machine. Our first guess, that the node's own retry was to blame, was built and changed nothing. |
| 2017377, 1002025713 | A file was taken for deleted because all machines that answered lacked it. Those that hung had it. |
| 1002022722 | A coordinator read the erased list of files of a job that had just been deleted. |
