# How slow is the exchange of `sync`?

`elastic` is judged against `sync`, so a slow allreduce would flatter it. The aim was at most twice the time of
MPI's over TCP. **It is missed**, by a little for large payloads and by up to five times for small ones. The current
figures are in [convergence](../docs/convergence.md#the-exchange-against-mpi).

## Measuring

`benchmarks/allreduce.py` runs a real `sync` job whose workers offer the same proposal again and again, so a round is
all exchange. The first comparisons were worthless, in our favour: MPI took 104 ms on busy cores, and still 32 ms once
they were mostly free. Its processes spin while they wait, and the times were multiples of a time slice. With each
process pinned to a core it took 0.5 ms.

## Where the time goes

With 16 workers and 176 kB, the job has two owners. An owner answered 32 requests a round (a Stage and a Read from each
worker), and the coordinator 16 and sent 16. Each used 5 to 6 ms of CPU a round, about the whole round, and a plain
worker 2 ms. py-spy showed no hot spot in our code: socket writes had 6% of the samples, handing work to threads 5%,
and no function of the codec or the framing over 0.6%. The cost is the number of messages, at over 0.1 ms each.

## Attempts

Median milliseconds a round, 16 processes on 24 cores, 300 rounds each. Each row adds to the one above. The third row's
code gave 5.4 and 10.0 in another run, so differences of 10% mean nothing.

| Change | 176 kB | 1.56 MB | Kept |
|---|---|---|---|
| None | 7.0 | 12.1 | |
| Merge small steps on the event loop, not in a thread | 8.2 | 12.9 | Yes: see below |
| Behind a barrier, stage and read in one request | 6.0 | 10.4 | Yes |
| A worker's private step rides on the coordinator's reply | 5.4 | 10.3 | No: `experiments/step_carried_by_the_reply.patch` |
| Instead of the last: 8 owners, whatever the payload | 5.9 | 11.0 | No |

On that one run, merging on the loop looked useless and was taken out. Three alternating runs then gave 6.5 to 7.0 ms without
it and 5.4 to 5.9 with it (11.5 and 10.3 for 1.56 MB), and it went back in.

Carrying the step relieves only the coordinator, while the owners
set the pace, and it adds a second route by which steps arrive, whose order needs its own argument. More owners do not
help, because each of them still hears from every worker.

## The floor

`experiments/bare_allreduce.py` does the same sums in Python over blocking sockets, with fixed buffers and no
coordinator:

| Owners | 176 kB | 1.56 MB |
|---|---|---|
| 2 | 1.2 | 6.9 |
| 4 | 0.66 | 4.5 |
| 8 | 0.74 | 2.7 |

That matches MPI, so neither Python nor TCP is the limit. What costs is the general machinery: typed messages, a task
for each request, and a coordinator that orders every step. Closing the gap needs a path for `sync` alone, beside the one
that the simulator and the fault tests check, and it would no longer share a transport with the methods that it is
compared with. It was not built.

## What the gap is worth

On the stand-in with 16 workers, the gap is 5.1 ms a round. By extrapolation, MPI's allreduce would shorten the time to a
shortfall of 1% like this:

| Method | Exchanges | Measured | With MPI's time |
|---|---|---|---|
| `sync` | 14 | 0.62 s | 0.55 s |
| `sync --batch 120000` | 17 | 0.27 s | 0.18 s |
| `sync --batch 11000` | 73 | 0.82 s | 0.45 s |
| `elastic` | 3 | 0.18 s | 0.16 s |

So the default `sync` is no straw man, and counts of exchanges and bytes do not depend on the gap at all. But on fast
links, a `sync` with the right mini-batch and MPI's allreduce would tie with `elastic`.
