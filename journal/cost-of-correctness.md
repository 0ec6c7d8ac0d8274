# What the fixes since b34adea cost in time

Each table has three runs of either commit, in turn, on a VM with 32 vCPUs that ran nothing else. Times are of whole commands, in seconds. [The manual](earlier-figures.md#against-the-release-at-b34adea) has the last comparison.

## The weekly fit, of 3 billion nonzeros

| Commit | Generator's seed | That commit | `b34adea` | Loading | Loading at `b34adea` |
|---|---|---|---|---|---|
| `1f09b48` | 1481 | 39.3, 32.7, 33.5 | 33.6, 29.3, 27.8 | 21.2, 17.8, 18.1 | 15.0, 13.8, 12.8 |
| `2cfea12` | 977 | 38.9, 36.2, 38.4 | 34.7, 32.9, 33.0 | 21.7, 19.6, 19.7 | 14.9, 14.1, 14.1 |

The whole difference is in loading, where every batch is now hashed and [searched for other files' rows](files-that-share-rows.md). We did not time that search apart from the readers' other checks at this size.

## Other inputs, at `1f09b48`

| Input | That commit | `b34adea` |
|---|---|---|
| 40,000 riders | 3.1, 2.2, 2.5 | 3.0, 2.5, 2.3 |
| 256 million raw taps in 32 Parquet files, with skewed cards and stations, by hour of the week at rank 8 | 6.9, 5.1, 5.3 | 6.3, 5.2, 4.8 |

Many small files cost far more in proportion. Single runs on a busy machine gave 1.3 to 4 times b34adea's time for [wide files and fleets' logs](bugs/shared-rows-counted-twice.md), and a tester saw up to 9 times on tiny timetables.

## Other losses, at `68aeff5`

One million rows from `benchmarks/tensors.py` (`signed`, `binary` and `visits`), at rank 16.

| Loss | That commit | `b34adea` |
|---|---|---|
| `gaussian` | 1.6, 1.6, 1.5 | 1.4, 1.5, 1.3 |
| `huber`, at a fit of 0.406 against 0.398 | 3.8, 4.1, 3.8 | 3.3, 3.4, 3.1 |
| `bernoulli-odds` | 4.7, 5.6, 4.8 | 5.5, 4.9, 4.2 |
| `negative-binomial` | 4.6, 4.2, 3.6 | 3.9, 3.3, 2.8 |
| `beta` | 6.8, 7.8, 8.0 | 7.2, 7.6, 6.2 |

A tester saw one `huber` fit of 36,000 nonzeros take 36 s against 5 s. That was not followed up.

## Not timed

Separate machines, warm fits, `assign`, `anomalies`, and uploads in pieces. [Slow ledger disks](bugs/a-wrong-bit-in-one-database-split-the-ledger.md) and [small Poisson fits](bugs/small-groups-fail-the-audit.md) have their costs with their bugs.
