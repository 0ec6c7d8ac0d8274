# Fewer rounds

## The problem

On [499 machines](where-the-time-goes.md) a worker was idle for 27 of a refresh's 33.5 s. About 17 s passed before the first step. Each phase cost its slowest machine and then a round of the leader, and the leader's single core was the busiest in the cluster.

## The method

`benchmarks/rounds.py` runs the production nodes on 500 simulated machines of one core, with a hundredth of the rows. Each call takes its real processor time on its own machine, and each message costs both ends 150 µs. What is left is the cost of coordination. It prints every round of the leader, every write to the ledger, and how long the leader worked alone before it.

The simulator's figures are single runs on a busy host, and "now" is `d145d217`. The simulated machines are equally quick, so they show no tails.

## What changed

| Between the submission and the first step | `657ee745` | Now | How |
|---|---|---|---|
| Epochs | 2 | 1 | The refresh fits in the epoch of its add. |
| Rounds that list every disk | 5 | 0 | The epoch's opening lists what the job has, and the nodes' answers name what they write. |
| From the last shuffled row to the write | 0.28 s | 0.07 s | Digests come with the shuffle's answers. The look for rewritten input runs beside the write. |
| From the write to the opening | 0.64 s | 0.36 s | No second epoch, and the list of inputs is written beside the opening. |
| Reads of tiles on other nodes | 31,000 | About none | One range for each node that opens a block. The spares have none. |
| From the opening to the built blocks | 1.43 s | 0.52 s | Labels are offered while the last blocks open. Sums are added in a tree, five at a time, and not by a dozen owners. |
| The whole job | 5.3 s | 3.6 s | About 0.2 s of that is from changes to the steps and the save. |
| The leader's processor time | 3.5 s | 3.0 s | With twice as many files |

The other changes answer what only the real machines showed:

| Seen on 499 machines | Change |
|---|---|
| A slow machine made an add take three epochs, and its listing 4.5 s. Each epoch found that it needed the machines that the last had left out. | The ledger's declarations of folders say beforehand which machines hold input. A slow machine reads its own files, and gets no other part of an add. |
| One reader ended 6.4 s after all others. It was half as quick, and relaying goes before reading. | Up to a 32nd of the workers, below three quarters of the usual speed, relay nothing. |
| One group got its `Prepare` 1.5 s late, and every sender to it waited. | On large clusters the shuffle begins when all are prepared. That costs a round, and a late node is then sent around. |
| The job moved blocks off a slow node for 2.7 s, to gain less. | A move counts its fixed cost, of 5 ms for each node. On large clusters none comes before a warm start's first step. |
| The owners of sums each took in 22 MB, and everyone waited 1.2 to 1.7 s. | The tree above |

## Options not taken

| Option | Numbers | Why not |
|---|---|---|
| A shuffle without relays | Halves the bytes, which cost 21 ms a MB on these machines. By calculation that is at least 2.7 s of the files' shuffle of 23. | 250,000 connections, each with a handshake on one core and a delayed first packet |
| Leave out the 12 machines with the slowest history | The slowest pass falls from 2.9 to 2.1 times the median, by the first table's traces | Much of the slowness is new in each job. Their tiles would be read remotely. |
| Open the old weeks during the shuffle | At most 1 s of the opening | The machines that read have no spare core, and a block would be built from two openings. |
| Put off the leader's repairs and sweeps during a large job | A tenth of its processor time | The third copies of the new week would wait. |

## Wrong guesses

- We expected the ledger's writes to count. They are about 20, and take 0.4 s together, much of it beside other work. The leader's own work for each node, file and shard was several times that.
- We took the long build for slow sorting. It was the wait for a dozen owners of sums.
- We first took the range from every 64th node. Only the leader and the ledger's hosts are busy, so the test of 8,192 nodes rightly found 127 workers without a block.
- We judged the labels' copies beside the round that measures the baseline. A zone that came back during that round then got no copy before the commit, which broke P1. They are judged last again, which costs a round that the table does not have.
- A test of mixed-up replies caught its planted bug only by timing, and stopped doing so when the rounds changed. It now makes the replies differ on every seed.

## What stands in the way

The leader is still busy for about three quarters of the simulated job, and no function has over a twentieth of that by itself. A tenth is the upkeep of the new version. Most is encoding, routing and checking a few hundred replies in each of about 20 rounds. Only a plan that the nodes follow by themselves would remove it.

A cold fit of files is bound by its shuffle, which sends 11.7 bytes a row over two hops. Reading, sending and relaying kept each machine's core full for 15 s, where the network is tunnelled. No change here shortens that.
