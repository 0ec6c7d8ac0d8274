# The coordinator's core is the limit at 512 machines

[One tree](one-tree.md) now adds up the heartbeats, and the coordinator works on a block again.

With the search, relays and the mesh in place, we expected the shuffle's bytes and the search's trials to set the time. Runs on 64 machines with real-size blocks had taken 21 to 31 s.
The first run on 512 took 46.6 s, and the same code later took anything from 35 to 60.

## How we knew

We sorted each kind of span in the trace by its length. In nearly every kind the longest was on one node, the coordinator:

| Span, first run | The coordinator | The next slowest | The median |
|---|---|---|---|
| Reading its input | 9.8 s | 5.0 | |
| Copying its block | 8.7 | 3.0 | 1.3 |
| Saving its shard during training | 2.6 | 1.1 | 0.5 |

Its process got about a third of the wall time, whatever it did. The first guess was a slow VM. But with no job at all, that VM was 55% busy, a
Python loop took 2.6 times its processor time there against 1.07 on a worker, and the tunnel's processes had used five times a worker's time. The leader answers 512 heartbeats a
second, and on these VMs a small packet is dear. The event loop has priority over the compute threads, so the block got what was left.

The role moved three times, and the VM mattered as well: coordinators A, B and C gave 42 to 47, 35 to 41 and 52 to 60 s. That is more than any change below, so only
spans can be compared, and totals only under one coordinator.

## What we changed

| Change | Runs of docs/performance.md at 56597c8 | Its own gain |
|---|---|---|
| None | A | |
| No save begins just before the last step | B, and the first and last runs with failures | In the first run such a save held the last step up by 2 s, and was then replaced. Training and saving took 10.7, 6.9 and 11.3 s before, and 6.4 to 7.6 s after, but under another coordinator. |
| The coordinator of over 100 hosts gets no block | C | The slowest copy of a block fell from 8.7 to 2.9 s, and the slowest final save of a shard to 0.2 s, from 0.3 to 2.8. Under C, loading and the search took 52 s in the one run before, and 33 to 46 s in six runs after. |
| The overall pace is [never extrapolated](training.md) | C, last row | A loss of about two exchanges. |

Sparing the coordinator costs each other block 0.2%. Only a grid with private rows drops a block, since 511 or 127 factorise badly. Any other grid puts two blocks on one node,
as does a takeover. We did not measure that case by itself, nor hosts with several cores, where sparing may gain nothing.

A save can still begin two steps before the end, and cost 3 s in one run under C.

## What is left

- **The loop itself is full.** Under C, with no block, a write to the ledger took up to 3.3 s and listing took 3 to 6 s. A generation's trials took 1.0 s, and the generation 1.4 to 3.3.
  Heartbeats should be added up along the mesh's rows, as exchanges are. We left that, because the 5 s promise for `stalled` rests on their timing and needs its own fault tests.
  Doubling the interval would halve the load, but leaves too little of those 5 s.
- **The search is half of a cold fit**, and 480 machines idle through it. It could begin on the first blocks to be complete.
- **Failures cost 35 s**, although each recovery takes seconds. After the takeover, the first step took 10 s in two of three runs, with every worker waiting in its exchange.
  The owners are the coordinator's row, so they all change with it, and our untested guess is the new connections. A save then falls due, in the middle of a short fit.
- Starting all nodes again on their old disks was not timed by itself. Once it took up to two minutes.

Seven VMs were lost without our doing. One went while a job saved, and the job ended well. Others went before a job had read their files, and it waited for them by name, as it must.
That is why the last code has two cold runs and no warm one.
