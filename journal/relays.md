# Exchanges through rows

Relays stand. [One tree](one-tree.md) has replaced the heads, and owners now lie on a diagonal of the mesh, whoever leads.

On 512 one-core machines an exchange took 1.6 s, and a pass 0.17 s (512-machines.md). Halving the owners had changed nothing: each still answered 512 workers,
and the coordinator 512 more. The cost was messages and peers at the busiest nodes, and hardly bytes.

## The limit

A worker must send and receive 1.56 MB: 21 ms at 150 MB/s. With one tier between workers and owners the rows make four hops, 42 ms. A request costs
some tenths of a millisecond at both ends together, so 50 a node add 10 to 20 ms, and 1,000 would add 0.3 s.

## Options

| Option | Busiest node | Why not |
|---|---|---|
| More or fewer owners | 1,024 requests | Tried before, with no difference |
| One node adds up its row's whole proposals | 24 x 1.56 MB in, 0.25 s | That link alone uses the whole allowance |
| A ring or butterfly allreduce | The least bytes | Its members are fixed before it starts, so every step would wait for every block |
| A row's sum staged as one exchange that names its members | As built | The sum is fixed before the seal. So a row waits for its slowest, or P2 needs a second kind of exchange. |
| **A relay for each shard in each row, summed after the seal** | About 70 requests, 4.5 MB each way | Built |

Summing after the seal is what kept the protocol small. A relay is only a remote part of an owner's staging area. Steps, sequence numbers and the
rule that an exchange is in the center exactly when a step names it did not change, and neither did the checkers' rules. It costs one round trip, from owner to relay.

Owners lie in the coordinator's row, and the heads of the rows in its column, where no shard is. So all of the coordinator's calls use connections that are kept
warm, and heads relay no rows. The spare owners that every node stayed connected to are gone.

## Measured

docs/performance.md at 56597c8 has the table for 256 packed nodes: an owner's requests fall tenfold and its processor time sixfold. Separate machines are not measured
here. The price is that every node moves twice the bytes, and that a slow or paused node holds up its row's exchanges, where before only an owner could.

Calls through heads are a shortcut and nothing more. A head tries once, and the coordinator repeats directly whatever did not get through. Letting heads insist
was the first design. It needed a way to stop them when an epoch ends, and it would have made a head's cut look like the coordinator's.

A batch of announcements waits 10 ms at most, also behind a barrier. Waiting for the whole row there can deadlock, since a block with an older plan may have gone ahead in an earlier batch.

One row has no relays, but we measured it too: 32 nodes on 3 cores of a busy machine, in alternating runs. The first version cost 10 to 37% more wall time an exchange. It
sent its reads after the acknowledgements, and so woke each owner twice. With each read right behind its part, 7 to 13% remain, or about 0.6 ms of a worker's processor time against
a pass of 150 ms. We did not find them. Both sides of that comparison had the timeline.

## Smaller proposals

`experiments/smaller_proposals.py`, for the hop from a worker to its relays, with the error carried forward. The processor times are from a quiet and a busy moment.

| Format | MB | Processor, ms | Link at 150 MB/s, ms | Gain, ms |
|---|---|---|---|---|
| float32 | 1.56 | 0.0, 0.1 | 10.4 | |
| bfloat16 | 0.78 | 0.6, 2.6 | 5.2 | 3 to 5 |
| The largest tenth | 0.31 | 2.5, 5.9 | 2.1 | 3 to 6 |

That is 2% of the 0.25 s allowed, and 0.06 s in a fit of ten exchanges. Carrying an error forward also needs many exchanges to pay it back, and a fit now has so few
that the last error would stay in the result. Neither format is used. What they do to the fit was not measured.
