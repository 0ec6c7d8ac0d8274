# A full link costs time

## The problem

At 1 Gbit/s, a load of 5.4 billion rows on 16 machines did not end. The same happens on one computer: six network namespaces of eight nodes, etcd on three of them, links of 25 Mbit/s with a FIFO queue each way, and 15 million rows.
With a queue of 50 ms that job was still loading after 100 s, with 7 stalls, 10 epochs and 104 bytes a row for a clean 37. Nothing bounded the bytes in flight. A queue then dropped one packet often enough for `TCP_USER_TIMEOUT` to close its connection,
the message was sent again whole, and the complaint set a healthy node aside.

All figures are from four cores of a shared machine with Linux 7.3, one run each unless several are given. "The job" is the one above. "The transport alone" is `experiments/full_links.py`, whose bytes need about 6 s.

## The budget

| Option | Outcome |
|---|---|
| One large frame a node at a time | Tried before this work: 0 to 4 stalls. A frame of 256 KiB is 84 ms of this link, and too little for a long fast one. |
| A count of bytes in memory that a machine's nodes share | Not built. It needs the link's speed, a paused node would hold it, and it does nothing for a machine that all others send to. |
| The bytes acknowledged in the last 50 ms, as a moving average | The job had no stall. But in a model of eight processes the queue reached 0.26 s. A window that is acknowledged in one lump is at its peak just when it is spent, so it only grows. |
| **Each frame scales the budget by 50 ms over the time that it took** (`budget.py`) | 0.17 s in that model. With a real queue of 1 s, an urgent call's median fell from 0.19 to 0.13 s. |

A budget that is a time adds up by itself over a machine's nodes, and over all senders to one machine. The peer's kernel frees it, so a handler that forwards cannot deadlock.

- Finishing the oldest message first, for fewer flows, took 8.3 s against 6.5 s for frames in turn. Probably all nodes begin with the same peer.
- Exchanges first had a head start of 0.5 s. That is nothing once a round of the waiting messages takes 3 s. They now get four frames in five.
- A budget that grew only while something waited stayed small on free links, and cut 25 kB messages in two: 1.07 s against 0.82 s. It now also rises to what quick arrivals have proved.

## Starved or cut

Any bytes from the peer's machine could count as life. But they also arrive over a path that loses only large packets, or only one port. So a connection that stands still for 1.2 s is kept only while a full packet is acknowledged on another connection to the same node (`starvation.py`).
A server cannot call back, and pads an idle connection from the same machine. Heartbeats go round their own connection while it is stuck.

- The first trial was a call of 10 kB each way. At 40% loss it was sometimes as slow as the connection that it spoke for. One packet, tried anew every half second, replaced it.
- The kernel's timeout had one merit that we overlooked: it knows when the process itself stood still. A node whose loop was held for 7 s gave up 23 connections. The clock now runs only while the process does.
- Excusing cuts under congestion was not needed, and would delay real ones.

## BBR on a short queue

With a queue of 5 ms, the transport alone took 21 to 34 s under BBR, and 6.7 s under CUBIC. `ss` showed the last connections paced at 49 and 148 kbit/s with a gain of 1, as when BBR has detected a policer.

| A connection changes to Reno | Seconds | Runs with a false cut |
|---|---|---|
| Never | 21 to 34 | 0 of 5 |
| When paced below a packet a round trip | 7.3 to 7.9 | 2 of 6 |
| Also at a loss on a path under 1 ms | 6.6 to 8.1 | 0 of 6 |

Long paths otherwise keep BBR, which is where operators want it.

## Handshakes

Once rows went straight to their blocks, the stalls came back at 5, 50 and 200 ms. Nodes were missed by their own machine, so the link was not the cause: each loop was doing about 90 TLS handshakes in a few turns.
Doing them in slices of 20 ms (`slices.py`) ended the stall at 50 ms. At 5 ms one remained, which went in three runs of three once connections were opened 10 ms apart and lost trials were replaced; those two were not measured apart.
Capping TCP's repeat at 1 s, where the kernel can, came after that, and cut the timeouts from about 3,800 to 3,100.

## The result

The job, with the direct loader. Uncapped it takes 18 s on these cores and sends 18.4 bytes a row. Every run had no stall and one epoch, and etcd kept its term with its default timeouts.

| Queue | BBR: seconds, bytes a row | CUBIC | The busiest link's bytes need | Each second's busiest link needs |
|---|---|---|---|---|
| 5 ms | 36.5, 20.9 | 38.5, 20.9 | 18.7 s | 23 s |
| 50 ms | 32.9, 19.8 | 31.6, 19.6 | 17.8 s | 22 s |
| 200 ms | 34.4, 19.8 | 31.3, 19.6 | 17.9 s | 22 s |
| 1 s | 32.9, 19.8 | 30.7, 19.6 | 17.9 s | 22 s |

The aim was 1.3 times what the busiest link needs, and this is 1.7 to 2.1. The first 5 s send nothing, and the search fills other links than the load does. At 5 ms each phase also ends with a wait for TCP's timeouts.
The transport alone takes 1.1 to 1.3 times what its bytes need.

Two jobs at once, at 50 ms, took 47 s without a stall. A job just after a machine's loss, while two jobs' copies were to be replaced, had one stall of 1 s and 66,000 dropped packets.
Its budgets had been earned before the links were capped, and closed connections went on sending. With budgets forgotten after 5 s and a reset on closing, it had no stall and 16,000.

## Faults on full links

Seconds until a client is told of the stall. The fault struck 5 s into the load, by `nft` or SIGSTOP. The promise is 5 s.

| Fault | Rows through the mesh | Direct rows | Direct rows, on twelve cores |
|---|---|---|---|
| A machine is cut off | 4.5 | 4.6 | |
| One node's port is | 3.9 | 5.9 | 2.8 |
| A machine is paused | 3.3 | 5.9 | 2.7 |
| Large packets to it are lost | 4.3 | 6.0, 6.7 | 2.2, 3.4 |
| Large packets from it are lost | | 4.4 | |

With direct rows, 48 nodes' handshakes fill four cores at that moment, and the promise is missed. On twelve the links were 98% full. There the job takes 24.5 s at 50 ms, with 0 stalls, and its bytes need 18.2 s.

## Limits

- On free links the transport alone is slower than at 6a687fa, in three alternating runs: calls of 100 bytes took 2.70 to 2.72 s against 2.42 to 2.54, of 25 kB 0.83 to 0.86 against 0.76 to 0.81, and of 4 MB 1.77 to 1.95 against 1.76 to 1.86.
  For the smallest that is about 8 microseconds a call, at both ends together.
- Like any rule that goes by delay, the budget gives way to traffic that keeps the queue long. Beside one CUBIC stream on a queue of 200 ms, the transport took 2.95 s against 2.39 s.
  At worst a node is left two frames of 16 KiB in each round trip, which on a fast link would cost far more (not measured).
- Long round trips were only simulated.
