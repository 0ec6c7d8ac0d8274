# How slow is the exchange of `sync`?

`elastic` is judged against `sync`, so a slow allreduce would flatter it. The aim was at most twice the time of MPI's or
Gloo's over TCP. It is met against Gloo. Against Open MPI we take about twice as long at 1.56 MB, and **4 to 6 times as
long at 176 kB**. The figures are [at the end](#the-last-figures).

## Measuring

`benchmarks/allreduce.py` runs a real `sync` job whose workers offer the same proposal again and again, so a round is
all exchange. Three things misled us, the first two in our favour:

- MPI took 104 ms on busy cores, and still 32 ms once they were mostly free. Its processes spin while they wait, and the
  times were multiples of a time slice. With each process pinned to a core it took 0.5 ms.
- Gloo is the other way round. Pinned, with PyTorch's default thread count, 4 processes took 4.5 and 9.1 ms. Unpinned and with
  one compute thread they took 1.9 and 4.8, so that is how it is run.
- On this shared machine the same code moved by 40% between runs, more than any one change. So variants were compared as
  clusters that are all alive on the same cores and take turns of 150 ms. Differences under 5% still mean little.

## The first attempts

With 16 workers and 176 kB, the job has two owners. An owner answered 32 requests a round (a Stage and a Read from each
worker), and the coordinator 16 and sent 16. Each used 5 to 6 ms of CPU a round, about the whole round, and a plain
worker 2 ms. py-spy showed no hot spot in our code: socket writes had 6% of the samples, handing work to threads 5%,
and no function of the codec or the framing over 0.6%. The cost is the number of messages, at over 0.1 ms each.

Median milliseconds a round, 16 processes on 24 cores, 300 rounds each. Each row adds to the one above. The third row's
code gave 5.4 and 10.0 in another run, so differences of 10% mean nothing.

| Change | 176 kB | 1.56 MB | Kept |
|---|---|---|---|
| None | 7.0 | 12.1 | |
| Merge small steps on the event loop, not in a thread | 8.2 | 12.9 | Yes: see below |
| Behind a barrier, stage and read in one request | 6.0 | 10.4 | Yes |
| A worker's private step rides on the coordinator's reply | 5.4 | 10.3 | Not then: see below |
| Instead of the last: 8 owners, whatever the payload | 5.9 | 11.0 | No |

On that one run, merging on the loop looked useless and was taken out. Three alternating runs then gave 6.5 to 7.0 ms without
it and 5.4 to 5.9 with it (11.5 and 10.3 for 1.56 MB), and it went back in.

Carrying the step relieves only the coordinator, while the owners
set the pace, and it adds a second route by which steps arrive, whose order needs its own argument. More owners do not
help, because each of them still hears from every worker.

## Counting messages

With P workers and O owners, a round was P·O calls with rows, P calls of Ready and P of Apply. Its longest chain has three
hops (Ready, Apply and the rows' reply, after the handover to and from the training thread), and on it one process answers P
requests twice over: the coordinator, then an owner. MPI's chain has log P hops of one message each, and nobody sleeps.

`perf` gave the interpreter 51% of the CPU at 176 kB, the kernel 26% and copying 5%. At 1.56 MB it was 30%, 38% and 19%. A node
makes 700 to 1,500 function calls a round with 4 workers, and only the socket's write (11%) is over 5% of their time.

| Change | Effect | Kept |
|---|---|---|
| A step that concerns only a node's own workers rides on the answer to Ready. Reads and steps get no task of their own. Arrays are encoded with fewer calls. | 8 workers on 4 cores: 6.1 to 5.2 ms at 176 kB, 18.8 to 15.5 at 1.56 MB | Yes |
| A message of one frame needs no generator, buffer or copy | 5.2 to 4.7, and 15.5 to 14.6. With TLS, 12 to 18% less CPU for a call of 25 kB; bulk calls unchanged | Yes |
| No `np.quantile` in the controller's step | It was 0.18 ms a round under the profiler, over half of the step, while everyone waits | Yes |
| Fewer owners on one host | See below | In part |
| Write frames with `writelines`, and read into the message's own buffer | 7 to 8% at 1.56 MB, nothing at 176 kB | No: `experiments/frames_without_copies.patch` |
| Our own thread pool in place of `concurrent.futures` | 1 to 5% at 176 kB, and from 10% better to 4% worse at 1.56 MB | No |
| No write buffer in the event loop, so that replies leave at once | From 8% better to 7% worse | No |

Copies were the wrong guess. They are 19% of the CPU, yet removing most of them gained 8%, probably because the cache misses move
to the next pass over the bytes. The patch also adds a second way of receiving, which TLS, and so every real cluster, cannot use.

**Carrying the step** had been rejected above, for a second route whose order needs its own argument. The argument became one
line once each Apply names the node's previous step and waits for it. It then holds for every method, with or without a barrier,
and the coordinator's calls in an exchange fall from 2P to P + O. Owners of shared rows are still called, and first, since
everyone waits for them. Without the wait, `tests/simulation/test_steps.py` fails.

**Owners.** On 4 cores, 16 workers with 1.56 MB used 153 ms of CPU a round with 16 owners, 122 with 8 and 117 with 4, so we
chose 8. With a core for each node that was wrong: 8 owners took 12.4 ms, 12 took 9.9 and 16 took 13.3. The rule now gives 12, and never
more owners than before. The rule for separate machines is unchanged.

Milliseconds a round before and after, from the runs behind the current table:

| Processes on cores | Payload | Before | After |
|---|---|---|---|
| 4 on 4 | 176 kB | 2.2 | 1.6 |
| 4 on 4 | 1.56 MB | 5.8 | 4.2 |
| 8 on 4 | 176 kB | 4.6 | 2.8 |
| 8 on 4 | 1.56 MB | 14.1 | 10.4 |
| 16 on 4 | 176 kB | 8.4 | 5.7 |
| 16 on 4 | 1.56 MB | 30.0 | 18.3 |
| 8 on 8 | 176 kB | 3.0 | 1.8 |
| 8 on 8 | 1.56 MB | 6.3 | 5.0 |
| 16 on 16 | 176 kB | 3.9 | 2.7 |
| 16 on 16 | 1.56 MB | 8.3 | 8.6 |

The last row shows no gain: the old code took 8.3, 11.9 and 18.4 ms in three runs, and the new 8.6 and 8.7 in two.

The same path serves `elastic`. On 200 nodes that share 4 cores, with the stand-in of 3 million nonzeros, an exchange took the
coordinator's event loop 44 ms of CPU instead of 73, and the whole cluster 1.7 s instead of 2.5 (medians of 3 seeds). Part of that is from
14 owners in place of 16. It was not measured on 1,000 nodes, where the number of owners stays at 16.

## Designs that were not built

- **Owners merge without the coordinator** when every part has arrived. That takes two hops off the chain, but the rule of a step
  and the order to pin come from the controller, so owners would need a copy of it or would have to take merges back.
- **A tree of partial sums** would spare an owner its P requests. Owners would then see sums, not named exchanges, and P2
  rests on the names.
- **Small modes in one shard** would spare most messages four of their six arrays. On 512 machines it would give one owner about
  twice the bytes of the others, where the link is the limit.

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

After the first attempts, on the stand-in with 16 workers, the gap was 5.1 ms a round; it is now 2 to 4 ms, and this table
was not measured again. By extrapolation, MPI's allreduce would have shortened the time to a shortfall of 1% like this:

| Method | Exchanges | Measured | With MPI's time |
|---|---|---|---|
| `sync` | 14 | 0.62 s | 0.55 s |
| `sync --batch 120000` | 17 | 0.27 s | 0.18 s |
| `sync --batch 11000` | 73 | 0.82 s | 0.45 s |
| `elastic` | 3 | 0.18 s | 0.16 s |

So the default `sync` is no straw man, and counts of exchanges and bytes do not depend on the gap at all. But on fast
links, a `sync` with the right mini-batch and MPI's allreduce would tie with `elastic`.

## The last figures

`benchmarks/allreduce.py` and `allreduce_peer.py` run on commit `55dcf9d`. `benchmarks/exchange.py` times today's exchange.

Median milliseconds for one allreduce of the shared rows (1,200 or 12,000 stations) over loopback TCP, without TLS on any side.
Open MPI polls while it waits (yielding where it shares a core), with each process pinned. Gloo and `sync` sleep. The time of `sync` includes the
coordinator's step and the handover to the training thread, and saving goes on meanwhile.

| Processes on cores | Payload | `sync` | Open MPI | Ratio | Gloo | Ratio |
|---|---|---|---|---|---|---|
| 4 on 4 | 176 kB | 1.6 | 0.33 | **4.8** | 1.7 | 0.92 |
| 4 on 4 | 1.56 MB | 4.2 | 2.2 | 1.93 | 4.1 | 1.0 |
| 8 on 4 | 176 kB | 2.8 | 0.65 | **4.3** | 10.3 | 0.27 |
| 8 on 4 | 1.56 MB | 10.4 | 5.3 | 1.95 | 11.9 | 0.87 |
| 16 on 4 | 176 kB | 5.7 | 1.5 | **3.9** | 50.6 | 0.11 |
| 16 on 4 | 1.56 MB | 18.3 | 10.2 | 1.8 | 53.3 | 0.34 |
| 8 on 8 | 176 kB | 1.8 | 0.36 | **5.0** | 3.9 | 0.46 |
| 8 on 8 | 1.56 MB | 5.0 | 2.6 | 1.92 | 6.5 | 0.77 |
| 16 on 16 | 176 kB | 2.7 | 0.49 | **5.5** | 13.9 | 0.19 |
| 16 on 16 | 1.56 MB | 8.6 | 4.3 (see below) | **2.0** | 13.7 | 0.63 |

These figures date from commit `5913101`. The machine was busy, and single runs differed by up to about twice. Rows on 4 cores are medians of 3 or 8 alternating runs. The
other rows are each program's best of 1 to 3 runs; the worst ratio within one run was 7.7, with 16 processes and 176 kB. Other work
disturbed Open MPI in every run of the last row (7 to 53 ms), so its figure is from a quiet run on 24 cores, timed from a barrier.
