# The transport

Figures are from `benchmarks/transport.py` unless stated, on a 32-vCPU AMD EPYC (Zen 4) shared with other work (load
average 16 to 50). Rates moved by up to a factor of two between runs; memory figures were steadier.

## The problem

A thousand nodes each talk to about a hundred peers, an owner serves a thousand, and one exchange is 128 calls of
25 KB. The same connections carry shards of many megabytes. So a call and a connection must both be cheap, and a large
message must hold up neither small ones nor the event loop, whose stalls look like deaths.

One connection a peer carries all calls, cut into frames of 256 KiB that take turns. There is no queue and no writer
task: each sender writes a frame when the socket has room, so back-pressure reaches the sender directly, and a
cancelled sender only has to write one "abandon" frame. While sending 2 GB, the caller's loop never stalled for more than
18 ms. Each byte is copied once into a frame, and once out unless its message arrives in one piece. We did not try gRPC or ZeroMQ.

## Whose TLS layer

The first version gave `ssl=` to uvloop. It looked fine with small calls. Then we sent 1 MB over each of 1,000
connections:

| Both ends together; two alternating runs of each | uvloop's layer | A record at a time (`cluster/network/tls.py`) |
|---|---|---|
| Memory a connection, fresh | 84 KB | 69 KB |
| after 25 KB | 173 KB | 113 KB |
| after 1 MB | 891, 970 KB | 117 KB |
| Calls of 25 KB a second | 9,400; 6,900 | 10,500; 9,600 |
| Calls of 4 MB | 396; 363 MB/s | 486; 485 MB/s |

OpenSSL's memory buffers grow to the largest read or write and stay there. After a shuffle among 512 machines that would
be about 450 MB a node (extrapolated), held until the connections idle out. Feeding the same `ssl.SSLObject` 16 KiB at
a time fixed it. We expected the Python loop to cost speed; it was no slower. The price is 50 lines of our own around
the library. The loser is `experiments/event_loop_tls.patch`.

## A handshake costs 7 ms, and the key type is not why

A TLS connection takes 12 to 15 ms to open, against 1 ms without. We guessed that the signatures were the cost. Handshakes in
memory, CPU for both ends: P-256 with an authority 7.5 ms; self-signed P-256 8.5 ms; self-signed Ed25519 8.0 ms.
`openssl speed` puts the curve arithmetic under 0.5 ms, so the rest is overhead in OpenSSL 3.0.19. We kept P-256, and keep idle
connections for two minutes. A node that opens and accepts 512 connections spends about 4 s of CPU on it (extrapolated).
That is a reason to bound how many peers a shuffle touches. The cause was [found later](losses-on-full-links.md#what-the-transport-costs): the key exchange that these machines prefer.

## TLS and the interpreter lock

Each record releases the interpreter lock. With another thread busy in pure Python on another core, getting it back
takes a switch interval each time. Encrypting and decrypting in memory:

| | MB/s |
|---|---|
| No other thread | 218 |
| Busy thread, interval 5 ms (Python's default) | 1.3 |
| 0.5 ms | 13 |
| 0.1 ms | 31 |
| Busy niced thread, all pinned to one core, 5 ms | 282 (352 alone) |

Nodes set 0.5 ms. That softens the fall and does not remove it: long work in a node's threads has to be in NumPy, Arrow or
native code, which release the lock.

## Who notices a dead peer

The kernel still probes, but the verdict is now [the transport's own](full-links.md#starved-or-cut).

Pings in Python measure how busy the peer's loop is. Keepalive and `TCP_USER_TIMEOUT` are answered by the peer's kernel.
A test takes the network away inside a namespace: a slow handler is waited for, and a silent machine is not.

- Probes stop on connections with no call waiting. Otherwise 1,000 nodes with 100 peers each would send 100,000 a second.
- A local cluster sets none of this. Loopback cannot be cut, so every timeout there would be false.
- We assumed that a paused process never trips the timeout. It does when bulk data fills its receive window: with
  `silence_s` = 4, a 50 MB call to a stopped node failed after 4.3 s, while a 1 KB call was still waiting at 8 s. So
  `Unreachable` can also mean "has read nothing for 4 s". Requests may be repeated, and urgent ones have their own
  connection, so this costs a retry.
