# Generating the stand-in

The generator must give one tensor from one thread or from 512 machines, never hold it in memory, and not make
the job easier than real data would. Times are from a 32 vCPU AMD EPYC (Zen 4) that was busy with other work.

## What a part is

The easy split gives each machine a range of riders for the whole week. That would hand the loader an input
already partitioned along the long mode, and hide the shuffle. So the unit is one cohort of riders on one day,
with its own random stream, and a part is a run of units in day order. Days share no hours, so units share no
cells, and repeats are merged without looking at another unit. The price: a cohort's habits are drawn again for
each of the seven days, and a tensor has few units (896 at 400,000 riders), so 512 parts of a small one are
uneven. Weekend volume differs from pattern to pattern, so parts are cut by expected entries, not by riders.

## 75 entries a rider, 60% at the hubs

Both figures count entries, but what is drawn is taps, and taps merge more at hubs and in small networks. Fixed
rates would be right for one size only. Each run therefore draws a pilot week of 4,096 riders three times and
corrects both rates.

| Riders × stations | Entries a rider | At the busiest 5% | Bytes a row |
|---|---|---|---|
| 40,000 × 1,200 | 76.0 | 59.7% | 2.9 |
| 400,000 × 1,200 | 75.1 | 59.8% | 2.8 |
| 400,000 × 120 | 75.1 | 60.2% | 2.4 |

## NumPy was enough

A native module was the expected answer and was not needed. A draw is one look-up in a table of tickets, and
merging is one sort of packed integers that fit in cache.

| Of 40,000,000 × 12,000 | Cores | Seconds | Core-seconds | Rows | Size |
|---|---|---|---|---|---|
| Part 77 of 512 | 1 | 1.8 | 1.8 | 5.8 million | 18 MB |
| Part 1 of 8 | 8, shared | 26 | 105 | 376 million | 1.19 GB, in 740 MB of memory |

Extrapolated, the whole tensor is 840 core-seconds and 9.5 GB.

Two surprises, both on 3 million nonzeros. The first version took 4.0 s on one thread, half of it importing
pandas, which PyArrow does when it converts a NumPy array; wrapping the buffers directly gave 1.0 s. And eight
threads then took 2.7 s, because small cohorts mean short NumPy calls and a contended interpreter lock. The
default number of threads now grows with the size of a cohort.

## A second hard kind

`lines` is there to check whatever is tuned on `neighbourhoods`, so it is its opposite: riders mix two lines and use many stations, every station serves three unrelated lines,
the fare belongs to the tap, and activity has a Pareto tail. It is hard: at 56597c8, 40,000 riders end at 0.485 to 0.487, or at 0.444 to 0.448 with the search cut short.
It showed that [a search on groups alone](searching-on-groups.md) ends 1.8% short, and that busy riders made blocks seem [unlike](samples-by-weight.md#when-a-block-is-a-fair-sample).
A 512th of the full size takes 1.7 s. With its heavy tail, a small tensor's size can be 5% off.

## Encodings

One row group of 985,000 rows of the full tensor, the best of seven, in CPU time:

| Encoding | Bytes a row | Write, ns a row | Read, ns a row |
|---|---|---|---|
| **Riders as deltas, the rest by dictionary, uncompressed** | 3.15 | 75 | 12.7 |
| The same with zstd | 2.73 | 91 | 22.2 |
| Everything as deltas | 3.51 | 36 | 9.1 |
| PyArrow's default (dictionary, Snappy) | 4.28 | 105 | 20.4 |
| Plain with zstd | 3.66 | 114 | 44.7 |

The first three are close. By extrapolation, against the chosen one, zstd would save 4 s of a 300 MB/s disk and
cost 28 core-seconds; all deltas would cost 4 s of disk and save 11 core-seconds. The middle one was kept.

These files flatter a reader in one way: they are sorted by rider within a day, and cheaper to decode than
PyArrow's default. The kinds in `benchmarks/tensors.py` use the default, and its `taps` are in time order.
