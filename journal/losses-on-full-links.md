# Lost packets on full links

**The question.** On 16 capped machines 17% of the bytes that were sent never arrived, and [every load stalled](the-refresh-on-16-machines.md#after-a-fix). How long is the queue of such a link, and does a budget that answers losses end the stalls?
One machine could not tell, since its modelled links had never shown them.

**The answer.** The budget aimed at a full queue, and knew nothing of single receivers. Now 0.6% of a capped shuffle is lost, against 12% with the old budget on the same machines.

## How we knew

Two earlier fixes had gone by the logs, and mended how a standstill is judged. The interfaces' counters, by machine, showed why connections stood still. One machine sent almost nothing for the first 8 s, and ended 18 s after the others.
Most timeouts were to or from it. Its link was so overrun that its own acknowledgements were probably lost.

Three small VMs then measured a link of 1 Gbit/s with plain TCP. Its queue holds 50 ms each way, which was exactly `QUEUE_S`. With packets of 60,000 bytes, 8 flows lost 5%, 64 lost 24% and 256 lost 55%.
TCP cannot send less than a packet, so only the budget can hold a thousand flows back. It failed to, in four ways:

- **It was one for all receivers.** A reader waits for every block, so the machine that lags collects the whole budget of all 120 senders.
- **Quick frames outweighed lost ones.** One earned three times its size, and a lost one still a quarter. That balances only when 70% of the frames are lost.
- **A last packet did not count,** since its acknowledgement may be delayed. That was half of a frame here, and its loss passed for a quick arrival. The receiver now acknowledges at once.
- **Its aim was the whole queue.** It could not be under the 40 ms of that delay.

## Each change, in the model

`tests/simulation/test_all_to_all.py` has ten machines of four processes, and repeats the real share of losses. These are one seed's lost share, and in brackets the time over the link's need. The model has no delayed acknowledgements.

| | A queue of 10 ms | Of 50 ms | The same, and one machine gets half as much again |
|---|---|---|---|
| Before | 43% (16) | 14% (1.70) | 15% (1.37) |
| A window for each machine, and machines in turn | 30% (3.4) | 12% (2.15) | 12% (1.24) |
| And growth of 1.1 for 2 s after a loss | 16% (2.2) | 7% (1.31) | 7% (1.26) |
| **And an aim of 25 ms** | 14% (2.1) | 1.2% (1.22) | 1.9% (1.10) |

Growths of 1.05 and 1.25 did about the same. With twelve machines of six, the lower aim alone gave 45% (11), 4.6% and 7.5%: it only moves the trouble to shorter queues.
Halving at every loss was not built, since a path that loses packets by itself would never leave the floor. Nor were grants by the receiver, which alone could hold back more senders than its queue has frames.

With the first row and the acknowledgements alone, 16 namespaces of eight processes had no failed call, against 6 before (`experiments/full_links.py bbr:50 --machines 16 --nodes 8 --peers 8 --bytes 26000 --rounds 4 --mbit 150 --mtu 9000`, once each).

## On the 16 machines

The [method](raw-taps-on-16-machines.md#the-method) is as before, and each case ran once, on one set of VMs. Every total was exact.

| | Command, s | Shuffle, s | Lost in the shuffle | Repeated calls |
|---|---|---|---|---|
| 1 Gbit/s, the old budget | 87.2 | 35.7 | 12.4% | Not kept |
| The new one with an aim of 50 ms | 85.5 | 39.0 | 1.3% | 0 |
| **Of 25 ms** | 84.6 | 36.0 | 0.7% | 0 |
| The same with a key | 90.9 | 43.6 | 0.6% | 0 |
| Free links: old, 50 ms, 25 ms | 41.8, 43.5, 41.1 | 20.7, 20.1, 19.6 | | |

No run stalled, **but on these VMs the old budget did not either.** So they show that the losses are gone, and only the namespaces that the failed calls go with them. Lost packets cost no time while the link stays full.

## What the transport costs

A message of 165 kB takes 0.66 ms of processor at both ends together: 0.13 for any call, and 0.15 for the cipher. That is a tenth of the shuffle above, and fewer copies might gain a third of it. Not built.

A handshake takes 13 ms here, and 4 with X25519 or P-256: these machines' OpenSSL is set to prefer P-384. That choice is the operator's, so the product leaves it. Resuming a session still exchanges keys, and took 11 ms.

## A machine that could not send

**The question.** In two later capped runs one machine sent at a sixth of its link for many seconds. Does taking the inbound queue off its frames' times end that? Only the 16 machines have shown it.

Its link was full inwards, since 120 senders at their least of one frame fill a queue of 50 ms. Its own acknowledgements waited there, so its budget fell to one frame. That makes 19 MB/s for eight nodes, and the counters showed 18 and 19. The shuffles took 40 and 48 s.

| Option | |
|---|---|
| A longer aim for the whole window than for a machine's | Not built. It would have to exceed every queue. |
| A process may send as fast as it receives | Not built. It would also hold where frames are really lost. |
| The sender says its time, and the inbound delay is taken off a frame's | The ratio that scales the window then swings. In the test a queue of 150 ms made it overshoot and collapse. |
| **The same delay is added to the allowed time** (`inbound.py`) | The same balance, and steady. The test's 40 s of bytes take under 42 s, and over 60 without it. |

The 16 machines ran the third, before its test was understood. They have not run the fourth.

| 1 Gbit/s, in this order | Command, s | Shuffle, s | The slowest sender's worst 4 s in mid-shuffle | Over the busiest link's need |
|---|---|---|---|---|
| With it | 67.3 | 35.0 | 83 MB/s | 1.41 |
| With it, and a key | 78.1 | 45.8 | 72 | 1.45 |
| Without | 68.9 | 36.4 | 60 | 1.44 |
| With it | 65.7 | 34.2 | 99 | 1.38 |

None stalled or repeated a call, and all sent 12.4 bytes a row, or 14.6 with the key. The fault was mild in the one run without the remedy, so this is weak evidence.
The links now stand idle for 15 s, in listing, sorting, the search and training. The aim of 1.3 allows 14.

With the fourth, [the job on one computer](full-links.md#the-result) took 26.4, 21.2 and 21.0 s under BBR with queues of 5 ms, 50 ms and 1 s, once each. That is 1.36, 1.20 and 1.19 times its bytes' need, with no stall and one epoch.
