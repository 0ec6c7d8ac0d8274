# Who calls the ledger

## The problem

On 499 one-core machines, the leader and the ledger's three hosts [worked with half a core](raw-taps-on-499-machines.md#where-the-time-went), and one of them ended 15 of 32 steps.
Every machine polled the ledger for replaced hosts, up to 32 nodes watched the lease, and in an outage every node asked who leads.

We put each kind of load on three hosts on one computer, with etcd on one thread. These are single runs of 4 to 20 s, in percent of a core.

| Load | etcd, on each of the three |
|---|---|
| The lease alone | 1.3 to 2.0 |
| And 499 machines' polls | 5.5 to 7.1 |
| And 24 nodes that watch the lease | 3.1 to 3.5 |
| A record of 60 kB written twice a second, and one waiting client; eight | 2.2 to 5.2; 12 to 14 |
| A value of 1 MB once a second: read; written | 1.2 to 3.8; 2.5 to 13.2 |
| Ten handshakes a second | 3.2 to 4.0 |

The host's own process took 1 to 2.3% in every case. We had suspected its reading of etcd's log, three times a second, and that was wrong.
**Together these explain a tenth to a fifth of a core, not half.** The rest may be the VMs' tunnelled network and their disks, which one computer cannot show.

## The choices

| Change | Why | What it costs |
|---|---|---|
| Five candidates watch the lease, spread by zone, machine and name. | Other nodes ask them who leads, and in an outage of the ledger leave it alone. | If only the leader and its candidates cannot reach the ledger, another node takes over after a minute. |
| The leader reads the list of hosts, and heartbeats carry it. | That ends the polls. Ledger hosts still ask, as does a machine without news for 30 s. | A machine learns of a replacement up to 2 s later. |
| For every 64 workers, one gets no block, shard or relaying: the leader, then the ledger's hosts. | Whatever loads them, no step waits for them. | Four of 499 nodes. It has not run on separate machines. |

A starting machine still calls the ledger, since its cluster file names nobody else. Asking the ledger hosts' own processes would cost them the same handshakes.

**What went wrong.** After a split, the larger side's new leader gave its lease up in three of six seeds. The last leader had entered its followers as absent, and those who were no candidates found it too late. A new leader now calls the absent nodes that would speak to it.

`tests/simulation/test_candidates.py` counts the callers among 40 machines, also with the leader or the ledger lost.

## The minute, later

If the leader and its candidates could not reach the ledger while other nodes could, a takeover needed a minute. No node can tell that from an outage of the ledger without calling it.

| Option | Result |
|---|---|
| In an outage, the other nodes try the ledger in turn, one a second. | Written and taken out unmeasured. It breaks the test that they leave a failed ledger alone. |
| **One node of each ledger host is a candidate.** A ledger that serves anyone has a majority of its hosts, and a node reaches the member on its own machine. | Among 40 simulated machines, of which only two ledger hosts reach the ledger, one of them leads within 10 s. Before, none did. |

Those nodes speak to the leader directly, in the tree of heartbeats only. On a large cluster they are the ones that get no block, so the next leader often has none either.

The wait is left where the ledger's hosts run no nodes, and a fault cuts six machines in all zones off from them while it spares others. It is now half a minute, and [is a choice](what-failures-must-cost.md).
