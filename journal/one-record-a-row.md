# One record a row, and no socket within a host

## The problem

[The shuffle of 3 billion raw rows](raw-taps-on-one-machine.md) took 25 s of a fit's 49, or 270 ns of a core for each row. On [16 machines](the-refresh-on-16-machines.md) it took about 400.
A raw week loaded in 0.55 of the time of DuckDB's group-by, against an aim of a third.

**The fit now takes 40 and 44 s, where `6a687fa` took 134 between them: 0.30 and 0.33.** That is one run of the old commit, and its earlier ones took 116 to 126 s, so the aim of a third is met without a margin.
**The week's aim is missed,** at 0.48. **No gain has been shown on 16 machines.**

## Where the time went

The guess was memory: a row moved about 700 bytes, which is 84 GB/s for the machine. But with batches of 20,000 rows, which fit the cache, the native loops together were hardly faster, and the interpreter took 195 ns for 69.
Most loops take about twice as long on 32 vCPUs of that Zen 3 as on one, as if pairs shared a core. So instructions count, and passes through memory much less. A batch costs about 4 ms of Python, since each return from a long native call finds the caches cold.

Two costs had hidden as "the interpreter". Writers now end a Parquet page at 20,000 rows, and each page took five calls and a new zstd context, for which a VM traps to its host. And the survey numbered every card of a batch, to keep a thousand.

On 16 machines, as shares of the time in mid-shuffle: the interpreter and its allocator 22%, our loops 19%, idling 14%, getting fresh pages 11%, the VMs' tunnels 10%, zstd 7%, and the cipher 3%.
So it was not TLS, nor one cause. A node sent 2,900 messages, which cost 0.66 ms each in the transport. Those VMs give freed pages back to their host, which makes each new one dear.

## Each change

CPU ns a row from single runs under `perf`, mostly of `benchmarks/load_stages.py` on a crowded Xeon, built for AVX2. Runs differ by a tenth. No change altered a block's hash.

| Change | Before | After |
|---|---|---|
| Pages are found and decoded a megabyte at a time. Their headers become frames that zstd skips. In the interpreter, libc and NumPy: | 54 | 37 |
| A single row is one record, in place of a head and a body. Scattering twice: | 12.5 | 8.4 |
| Fields that keep their distance are repacked together, and one sum changes all bases | 18.3 | 12.7 |
| Hexadecimal ids by byte shuffles, with blocks and buckets found in the same strip | 15.1 | 9.3 |
| Labels are put in hash order by one native call, and a slab's tiles are made by another | Not measured alone | |
| Narrow fields are squeezed in 32 bits, and a batch's segments share their choices. The first figure is of 12 nodes, so the gain is in doubt. | 34 | 25 |
| Listing looks at 20,000 rows of a file with over 65,536: ms a file | 39 | 19 |
| The survey tallies only the lowest and the fullest ranges of hashes: ms a batch | 197 | 60 |

On the 32 vCPUs, 1.1 billion cold rows by `spans.py --only-load`. Each other row changes one thing, and ran once.

| | The shuffle, s | Peak, GB |
|---|---|---|
| As it is | 7.22, 7.09 | 18.1, 18.0 |
| Chunks through sockets, in place of shared memory | 7.89 | 20.7 |
| Two bundles read at once on a node | 7.09 | 20.4 |
| Without asking the system to read a piece ahead | 7.23 | 18.2 |

The last gains nothing on that disk. It stays because one reader must still hide the waits of a network's file system, which was not measured. Object storage keeps two readers.

Segments are written straight into their chunks, and a batch is let go before the next is read: five nested generators had each held on to it. A whole bundle makes one message for each peer, which on 16 machines was 13 for 23.
A waiting tile has no offsets for ids of one length, and only the bits that its own times need. These were measured only together.

## Together

`benchmarks/raw_taps.py` at `5adc63cc`, in this order, each with the exact total:

| | Seed | Whole, s | List | Survey | Shuffle | Labels | Blocks | The rest | Peak, GB |
|---|---|---|---|---|---|---|---|---|---|
| New | 2 | 44.0 | 1.0 | 0.3 | 21.8 | 4.5 | 0.8 | 15.6 | 38.0 |
| `6a687fa` | 2 | 134.3 | 3.3 | 1.0 | 99.9 | 5.8 | 1.8 | 22.6 | 45.9 |
| New | 3 | 40.0 | 1.1 | 0.3 | 19.1 | 4.1 | 0.8 | 14.5 | 37.9 |
| New, with a key | 3 | 47.7 | 1.3 | 0.3 | 26.1 | 5.1 | 0.7 | 14.1 | 58.4 |

The peaks had been 48 and 72 GB. A week of 374 million rows loaded in 4.36 and 4.49 s, and DuckDB took 9.2.

Input of another generator, which nothing was tuned on: seconds of loading through the command on four cores, in turns. Every count of nonzeros and every total equals DuckDB's.

| Input | `9983b080` | New |
|---|---|---|
| 16 million rows with integer ids | 1.17, 1.16, 1.12 | 1.01, 0.97, 1.01 |
| With ids of several lengths | 1.56, 1.53, 1.56 | 1.29, 1.23, 1.30 |
| With a key, a card of a million taps, and a station with a third | 2.06, 2.11, 2.03 | 1.74, 1.71, 1.69 |
| Written by DuckDB | 1.52, 1.36, 1.45 | 1.25, 1.35, 1.30 |
| 8 million rows with UUIDs | 1.86, 1.89, 1.89 | 1.68, 1.60, 1.67 |
| With ids of 50 bytes | 2.05, 2.12, 1.92 | 1.75, 1.68, 1.91 |
| As CSV | 1.50, 1.60, 1.62 | 1.39, 1.49, 1.45 |
| In a thousand Parquet files | 5.43, 5.19, 5.31 | 5.43, 5.26, 5.45 |

Tidy integers take 101 ns a row in one thread, for 104.

## What failed

- **One number for a batch of keyed rows** (`experiments/rows_ordered_by_batch.patch`). Every sort on the way is stable, so a row's own number seemed needless, and takes 21 bits. But a giant bucket names its superseded rows by those numbers, and lost whole batches. Its test showed that at once.
- Dividing timestamps as doubles, with their range in the same loop: 2.0 ns for 3.4, which does not pay for the code (`experiments/seconds_by_doubles.patch`).
- Against 8.2 s for the shuffle, one after another: huge pages for the heap 8.5, trimming it at 512 MB 8.3, adding 6 MB of chunks at a time 8.4, and also lanes of 256 MB 8.4.
- Shared memory was expected to save 35 ns, and saves 20. Larger messages had taken a part of that, and the receiver still copies, so that no sender waits for its slowest peer.
- The one later run on 16 machines had three VMs at down to a third of their speed, which set its time. The others used as much processor time as before, over a longer wait, and fresh pages took 19% of a sample.

## What is left

On the 32 vCPUs, in ns a row, for the whole load of 1.1 billion rows with the nodes' start:

| | Now | Limit, estimated | What stands between |
|---|---|---|---|
| zstd | 32 | 32 | The cards' digits |
| Decoding and checks | 21 | 10 | Cards become Arrow strings, which are checked and then encoded. A decoder that gave ids would need the checks a second time. |
| Scatter | 24 | 16 | The three hashes of a card, which stored data fixes |
| Lanes and tiles | 28 | 18 | Two scatters and a table |
| Opening | 26 | 20 | |
| The kernel | 43 | 20 | Wake-ups, two copies, the page cache and fresh pages |
| The interpreter, libc and the rest | 60 | 20 | Cold returns from native calls |

A third of DuckDB's time is 262 ns of all 32 cores for each row of a week. Listing, the survey, opening and the dictionaries take 140 of those, which leaves the shuffle 120, against 225 now.
A small Parquet file costs about 10 ms to list and 10 to read, nearly all in Python. Joining such files, as small text files are joined, was not tried.

## A second reading

By a model that did not write the change. It found no lost or doubled row, but [wide rows exceeded the memory](bugs/wide-rows-exceeded-the-memory.md).

- Nine million uneven rows in six kinds of Parquet gave DuckDB's nonzeros and total, and its sums for every card and station to within 0.04%, which is the precision of a fit. That held with keys, `--memory` and datasets, through kills and pauses, after a cancellation, under `ulimit -v` and `-f`, with a full `/dev/shm`, and with the `/proc` of another PID namespace.
- No arena was left 4 s after a job, and another user could not open one. Only local clusters lend, since any other needs two machines for a job.
- `tests/simulation/test_lending.py` now lends every batch and overwrites each arena once it is free. So did one run of 194 random seeds on one host, with 3,188 loans. One failed, in the repair of a dataset's copies, as it does without lending.
- The sanitizers found nothing in 778 tests of the loader, nor in 17,475 damaged Parquet files. Eight of those were read although Arrow's way refused them: where that was traced, the damage had made two words of a dictionary equal, which no reader can tell without checksums.
- `test_duckdbs_second_version_is_read` is stricter than it was.
- `test_ids_of_one_length_meet_their_equals_among_those_of_many` is as strict in effect: a wrong hash would pass with a chance of one in 2^31.
- The adapted copy of input-13 adds only `--multiline`, which the user must now say, and it passes.
