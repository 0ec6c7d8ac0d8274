# Joining without swamping the ledger

## The problem

512 machines that started together kept three one-core ledger hosts from answering a client for 6.5 minutes. One member logged 12,200 abandoned requests.

Until its first heartbeat was answered, every node behaved as a successor. It read the lease through etcd's log, sent the same read to the next member every 0.8 s, gave
each attempt up after 2 s, and began again 0.2 s later. An attempt that is given up closes its connection, so the next one costs a TLS handshake. A ledger that is
a little slow thus gets several times the work, and stays slow. And all who saw no lease claimed it at once.

## Options

| Option | |
|---|---|
| Ledger hosts tell newcomers who leads, on a port of their own | No etcd request, but the same handshake, in Python, and a port that nodes cannot reach today. Not built. |
| Nodes remember their peers and ask them | Helps after a power cut, and not on the first day. Not built; a new leader calls the roster's nodes anyway. |
| Only nodes on ledger hosts claim the first lease | Those hosts may run no node, and are the worst place for a coordinator. Not built. |
| **Ask rarely, patiently and cheaply** | Chosen. |

A node that is no successor has one request under way at most, for up to 10 s, to one member. It is a plain read, which etcd confirms in batches and does not log. A stale answer is
harmless, since a claim is a swap. Between tries the node waits half as long as it has waited so far, up to 4 s, times a random 0.5 to 1.5. Before a claim it lets a random share of the same time pass, so
the first claim is usually the only one. These went in together, and were not measured apart.

Heartbeats also got a task of their own. They used to stop while a node waited for the ledger, so a slow ledger made the leader give nodes up.

## Result

`benchmarks/joining.py`: three etcd members share one core, and the nodes two others. Seconds count from the start of the ledger hosts' commands. Single runs on a busy machine,
and the first release's shared the nodes' cores with a test, so its seconds are too high. Its counts are the better guide.

| 200 nodes | Start | Seconds | Requests that reached etcd | Entries in its log | etcd's core-seconds |
|---|---|---|---|---|---|
| Before | Founding | 39 | 2,990 | 2,960 | 31 |
| | Power cut | 23 | 1,021 | 1,026 | 11 |
| After | Founding | 11 | 363 | 66 | 3 |
| | Power cut | 14 | 686 | 61 | 4 |

docs/machines.md has the figures for 512. The earlier code could not be run at that size: with no ledger yet, its retries filled both cores, and 362 nodes had started after 2.5 minutes.
Two cores also limit what 200 nodes can throw at etcd, so this shows the cause and not the whole collapse.

The cost: a node may notice a ledger that has come up 6 s late, and a newcomer waits 8 s, not 3, before it replaces a leader whose machine is silent.
