# One tree for calls, heartbeats and reports

## The problem

The leader talked to every node. [Its core was the limit](coordinator-load.md) on 512 machines, and each symptom had got a cure of its own: heads of rows for
some calls, observers for a second opinion on silence, a deputy with standby connections for takeovers, and a coordinator without a block. Each cure began at
another size of cluster (32, 48 or 100), so small tests ran other code than large clusters did. Owners sat in the coordinator's row, so a takeover moved them all.

## The options

| Option | Verdict |
|---|---|
| Keep the cures, and send heartbeats more rarely | Not built. A stall must show within 5 s, which leaves a factor of two at most. |
| Gossip among all nodes | Not built. It answers "who is alive" and nothing else, so calls and reports would still need a tree. |
| A tree of the nodes that are alive | Not built. One loss would shift every later node, and each move costs TLS handshakes in the middle of a recovery. |
| A tree of the roster, in which the first present node of a group speaks for it | Built. A loss changes one group, and a new leader changes none. |

Up to 32 nodes the tree has one level, so there is one code path. Among 512 machines a group is a row of the mesh, whose connections are open anyway.

## The rules that made it simple

- **The tree is only a shortcut.** Every request may be repeated, so whatever fails on the way down is sent again directly. No inner node holds state that safety needs.
- **Only changes travel.** A heartbeat names the serial of its lines, and the answer names the version of the places. Idle, both are a few bytes.
- **Neighbours are the second opinion.** A parent misses its child, and a child its parent, so observers have nothing left to do.
- **Owners sit on the mesh's diagonal,** whoever leads.

## What it gained

On 512 one-core machines, against 56597c8 on the same machines (four runs of each, cold and warm). The search and the training changed in the same days, so these
are the phases that only the protocol touched. The ledger's writes also went from two Raft commits to one, and we did not measure that apart.

| Seconds | Before | With the tree |
|---|---|---|
| Listing the input | 1.2 to 1.6 | 0.4 to 0.7 |
| The survey | 0.4 to 0.7 | 0.2 to 0.3 |
| The shuffle | 4.7 to 7.2 | 4.3 to 4.7 |
| Building the blocks | 0.7 to 1.8 | 0.5 to 0.7 |
| A step of training | 0.44 to 0.47 | 0.51 |

The step got no faster: [it waits for the slowest machine](twenty-seconds.md), not for the coordinator. The counts of requests and bytes are in
[the figures](../docs/performance.md). Requests stay level as the cluster grows. Bytes in a fit did not, until [sums](sums-in-the-tree.md).

It costs a hop on every call, a linger of 20 ms on early replies, and about 22 handshakes after a takeover, which the deputy had open.

## What went wrong

The fourth showed on real machines, and the sixth in the independent check on real processes. The simulator found the rest.

| Fault | Cause | Cure |
|---|---|---|
| 200 nodes that joined together took 60 s of processor time instead of 3 | While the tree changed, two nodes each took the other for its parent, and echoed each other's lines: 3,300 in one heartbeat | A node lists each other node once, and takes only the sender's own line from a heartbeat that names itself |
| A test saw training restart at step 0 | We guessed that the search ran again. It was the old epoch's order, sent again directly when its hop died. | The test counts later epochs only |
| A leader that nobody could call had every healthy node set aside before itself | Heartbeats are also roused from above, so its cuts showed one at a time, and ties went against the other end | The leader is let off one machine, not all |
| On 512 machines, block copies began only when a warm start's counting had ended | Two batches that began in the same moment shared one message, which is answered when all its calls are | Only calls of one batch are answered together |
| One bad link made every call to a node wait 3 s, for ever, with the job `running` | "Only a shortcut" was too simple: the direct repeat worked, so nobody reported the cut | A failed link is greeted until it works, which reports it, and is skipped meanwhile |
| P4 broke: jobs on a paused machine said `running` for 8 s | While the machine's speaker was a suspect, those below it were not. With one job on all nodes that was enough; a job on a share may not use the speaker. | Every node that is silent for 4.25 s is a suspect |
| A node kept a dead epoch's files | Its parent was a deposed leader that did not know it, and answered from old records | A leader answers only sweeps of its own term |
