# A ledger that has gone back stalls the cluster

## The problem

A ledger host that is [restored with its memory](bugs/a-ledger-host-restored-with-its-memory-votes.md) cannot be told from a paused one, and beside a member that lags it takes the ledger back.
The leader [noticed that](bugs/a-leader-outlived-a-ledger-that-went-back.md) and ended, but the next one went on from the older records. So jobs vanished with no word, and nodes deleted files that the lost records named.

## The decision

Whoever notices writes that into the ledger. While it stands, no leader starts a job or lets a file be deleted, and `status` gives the reason. Exports work. `cluster resume --lose-history` clears it.

| Question | Chosen | Not taken |
|---|---|---|
| Where the stall is kept | In the ledger | In the leader's memory, a restart would end it. |
| Who notices | The leader and its successors, which read the lease every 5 s | The leader alone may have died in the same event. All of 512 nodes would cost etcd 200 commits a second (extrapolated). |
| After `resume`, which is itself the word | It writes a random token, and a loss is not reported if a token has appeared since the ledger was last seen whole | With a plain flag, a node that noticed late would ask a second time. |

The successors' look was first a task of its own. The simulator's check for leaked tasks refused that, and in the election's idle loop it also cannot race with the node's own claim.

## Limits

The leader and its successors [also remember it on their disks](bugs/a-ledger-that-goes-back-can-pass-unseen.md). Nobody notices if those go back too, which is how a restore of all machines starts by itself. If the leader is gone too, the loss of the last 5 s or so can pass unseen.

## Tests

`tests/simulation/test_going_back.py` loses a finished fit with and without the lease, and as the leader dies, and restarts every node before the consent. Its earlier stories now give the consent, and its restored ledger counts revisions from where it went back to, as etcd does.
`tests/cluster/test_rollback.py` takes real members back under running workers, and follows both of the manual's choices. No virtual machine was restored.
The expected failure asked the hosts to tell two stories apart by equal reports. It now asserts that the reports are equal.

A model that did not write the change read these. The consent removes no assertion from the earlier stories, and the equal reports show that the expected failure could not be met.
It also took real members back while a client kept submitting: the next job stalled, the nodes' files stayed, a plain `resume` was refused, and after `--lose-history` that job and ten more converged.
