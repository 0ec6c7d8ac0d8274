# A takeover woke the whole queue

Status: fixed.
Cases: none

**Found by** `benchmarks/many_clients.py`, with 200 clients of two gateways and the leader killed. No answer came for 11.6 s, and again for 10.2 s. The target is 5.

**A wrong guess.** Clients with the keys had paused for 3.8 s, so the gateway was suspected. But that run had 100 clients. The jobs' own records showed that the cluster ended none for 8 s, although the new leader had its lease after 0.4 s.

**Cause.** Waiting jobs sleep, but for the first six. None slept while a job ahead was stalled, since all must show that. After a takeover every resumed job is stalled until it trains. So 190 jobs each looked through all the others at every change, for about 4 ms a look, on the loop that had to resume the jobs. That kept those stalled for over 3 s, whereupon all 190 wrote a stall to the ledger, and then took it back.

**Fix.** A sleeping job stays asleep, and copies the stall that the job ahead of it shows. So a long stall costs a long queue one write for each job, and no looks.

| 200 clients, two gateways, the leader killed; alternately | Longest pause, s | Jobs a minute |
|---|---|---|
| `db07b823` | 9.0, 5.0, 3.0 | 105, 166, 144 |
| `b72dd56f`, which also has other changes | 2.3, 2.6, 4.4 | 120, 112, 110 |

All ran on four cores of a host with a load of 33 to 85, for 40 s, and every answer was right. The lower rates are unexplained. Without a kill, 20 clients got 150 and 105 jobs a minute before, and 160 and 125 after, at 5 to 13% less processor time for each job.

**What was left.** A new leader still let each waiting job look two or three times before it first slept, which grew with their square. [That is mended](a-long-queue-under-faults.md).

**Tests.** `tests/simulation/test_long_queue.py`. The last of 60 jobs looked 11 and 5 times, under a takeover and under full disks, and now looks three times at most.
