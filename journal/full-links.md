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

## A second reading

By a model that did not write the change, on seven cores of the same crowded machine.

**Most of the misses were lack of processors.** At 50 ms the job took 26.3 s, and its bytes need 18.1 s: 1.45 times. It is queued for the first 4 s, on free links too, and each second's busiest link needs 20.0 s.
With links 98% full, lost large packets showed after 2.7 s, a pause after 3.2 s and a closed port after 3.9 s.

**Forgetting the budget cost round trips.** On a free link of 80 ms under BBR, 2 MB after a pause took 0.35 s, against 0.14 s at 6a687fa. What was earned over more than 5 ms is now kept, and it takes 0.19 s.
Longer sendings take the same as before: 2.23 s against 2.27 s, and 3.80 s against 3.79 s.

**Jumbo frames do no harm.** At 1 Gbit/s the transport alone took 1.95 s against 2.34 s (BBR, 5 ms), and 1.67 s against 1.65 s (CUBIC, 50 ms). At 25 Mbit/s no call failed.

**A kernel that refused `TCP_INFO` would have raised in each look.** Such a connection is now not paced, and the kernel's own timeout keeps the promised silence. This was tested with a stand-in socket only.

| Test or script | Verdict |
|---|---|
| The story's 5 ms case, which was dropped | The model was wrong twice. Its queue held less than one packet, and it did not replace a lost trial as the transport does. With packets of 1,500 bytes 1 seed of 10 stalled, and with both mended none. The old behaviour stalls in all 10. Put back. |
| `test_https.py` | It paused before the client's greeting was written. It now pauses after, and failed with the old client in three runs of three. |
| `test_lost_replies.py` | As strict as before: four looks past the server's limit. |
| `test_budget.py` | Its bound of 0.2 s was fitted to the result, so it guards only against getting worse. |
| The job's script with added cases | The workload is unchanged. |

## A second look

**The stall on 16 machines.** All 436 failures said `[Errno 110]`, which is the kernel's verdict and not ours, and came 3 s into a shuffle although the kernel's limit was 15 s. But the kernel counts from the last packet that came.
The first job had left its connections idle and unprobed for a minute. A call then turned the probes on and waited for the budget, and the first probe that went unanswered for a second ended the connection. After seven idle minutes all were new, so that job had no stall.
A caller that can read a connection's state now leaves the kernel no limit. `test_starved_connections.py` repeats this on real sockets. The 16 machines were not run again.

**The stall at 5 ms** came from servers' resets. A server cut any reply that stood still, tried one padding, and had no trial at all without an idle connection. Now it leaves replies of up to 256 bytes to the caller, who sees such a cut by its probes.
Any write that is as large and arrives proves the path, and up to four paddings go at once. Tests of the first two fail with the old server; that of the paddings passes with it too. Two runs at 5 ms had no stall and no failed call, but the stall was rare before.

**Other programs' queues.** Like any rule that goes by delay, the budget gave way to traffic that keeps the queue long. These are seconds at 1 Gbit/s, beside 16 streams into one machine (`--machines 3 --nodes 4 --compete 16 --bytes 500000`):

| Queue | 6a687fa | The first rule | `LEAST_BYTES` of 64 KiB | Of 256 KiB |
|---|---|---|---|---|
| CUBIC, 20 ms | 0.84 | 0.83 | | |
| CUBIC, 50 ms | 1.23 | 0.77 | | |
| CUBIC, 100 ms | 1.78 | 6.35 | | |
| CUBIC, 200 ms | 3.37 | 23.5 | 7.84 | 3.20 |
| BBR, 200 ms | 0.45 | 0.42 | | |

A floor of 256 KiB mends that. But at 25 Mbit/s with a queue of 1 s, it raises an urgent call's median from 0.13 to 0.68 s. The right floor follows the link's speed, which a node does not know.

So the least time that a frame to a machine has taken since the last pause now counts as that path's own delay.

| That least time | Beside CUBIC at 200 ms | At 100 ms | An urgent call's median, alone at 25 Mbit/s and 1 s |
|---|---|---|---|
| Is ignored | 22.7 s | 6.35 s | 0.13 s |
| Is added, by connection | 3.8 | | 0.34 |
| Is added, by machine | 3.8 | | 0.32 |
| Takes the place of the 50 ms | 13.7 | | 0.24 |
| Is added if over 75 ms | 4.0 | 7.9 | 0.27 |
| **Is added if over 50 ms** | 3.3 | 2.2 | 0.28 |

The last keeps `test_budget.py`'s bounds on the queue, which adding it always did not. The price is a queue twice as long where many nodes share a slow link.

**The job's ratio** did not move with that rule: 36.7, 32.1 and 30.8 s at 5 ms, 50 ms and 1 s. Its first 4.9 s send nothing. Part of that was pyarrow importing pandas in each of 48 nodes, at 0.26 s each.
With the import made once, before the nodes are forked, it is 3.5 s, and the job takes 32.9 s at 5 ms and 29.5 s at 50 ms: **1.74 and 1.62 times the link's need, for an aim of 1.3.** The rest is processor time of 48 nodes on four cores, and a search of 9 s.

**The 16 machines again.** Two runs had 3 failed calls for the 436, and each showed as a stall of about a second. The first came 14.7 s into a shuffle, so it was probably a connection that stood still for all of `STARVED_SILENCES`; the logs do not say.
Waiting for the budget is no standstill, since no bytes are on their way. The call then counted as a cut, and its greeting needed a new connection on a full link. A first attempt that fails on a proven path is now repeated without a report. The 16 machines were not run with that.

## Limits

- On free links the transport alone is slower than at 6a687fa when processors are the limit. In four alternating runs, calls of 100 bytes took 1.05 to 1.08 s against 0.96 to 1.03.
  Those of 25 kB took about 12% longer in most runs (-4 to 62% in all twelve), and those of 4 MB 0.94 to 0.96 s against 0.91 to 0.97. That is 7 to 30 microseconds a call, and a profile shows no single cause.
- A process's first burst on a long path takes two more round trips: 0.39 s against 0.22 s at 80 ms. A larger first budget there is unsafe, since a connection that opens on a full link looks just as far.
- Large messages still give way to other programs that keep over 300 ms in a link's queue.

## The last form of the budget, tested

By a model that did not write it, on four cores of a machine whose load was 11 to 75 on 32. So there are three nodes a machine and links of 15 Mbit/s, where free links take 11.4 s and 18.0 bytes a row. Each figure is one run.
The ratio is the job's time over what its busiest link's bytes need, and the aim is 1.3. None of these stalled.

| Queue | CUBIC: ratio, bytes a row | BBR |
|---|---|---|
| 5 ms | **1.45**, 21.0 | **1.44**, 21.0 |
| 50 ms | 1.25, 19.8 | **1.32**, 19.9 |
| 200 ms | 1.21, 19.7 | Not run |
| 1 s | 1.25, 19.8 | 1.30, 19.9 |
| Two jobs; on free links 35.1 bytes | **1.49**, 33.2, at 50 ms | **1.64**, 40.0, at 5 ms |

A job alone had one epoch. Two jobs had two each, on free links too. Under CUBIC the links stand idle for the first 3.5 to 4.5 s, in which 144 files are described, at 36 ms of processor each.
A least timeout of 50 ms for TCP (`TCP_RTO_MIN_US`) was tried for the queue of 5 ms, and dropped: the transport alone went from 4.62 to 4.41 s under CUBIC, and from 4.97 to 5.30 s under BBR.

| A fault in mid-shuffle, with links 92 to 99% full | Seconds until the client is told, and the queue |
|---|---|
| A machine is cut off | 1.7 (50 ms), 1.7 (1 s) |
| It is paused | 2.5 (5 ms), 2.7 (1 s) |
| Large packets to it are lost | 3.5 (5 ms), 3.8 (50 ms) |
| Large packets from it are lost | 4.7 (50 ms); **5.1, 6.2 and 5.7 (1 s)** |

**The last missed the promised 5 s.** It was [traced later](bugs/a-fault-on-full-links-shows-late.md).

With eight nodes a machine and 25 Mbit/s, the four cores were the limit, and the links only 53 to 60% full. CUBIC then took 2.44, 1.92 and 2.03 times at 5 ms, 50 ms and 1 s, and **the first showed a false stall of 6 s**, whose logs were not kept. A second such run took 2.01 times, with 0 stalls.
Five faults showed there after 4.0 to 6.2 s. A job beside the replacement of a lost machine's copies took 1.15 times at 50 ms, with no stall and one epoch. With three nodes a machine, BBR and 5 ms it took 1.22 times, with 0 stalls.
