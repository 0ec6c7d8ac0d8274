# Raw taps on one machine

The new loader was meant to fit 3 billion raw taps in a third of the time of `6a687fa`. It took half at `a6819e6`, and takes 0.41 at `535f26b`. [The manual](earlier-figures.md#raw-taps-and-tidy-counts) has the commands.

## At `535f26b`

One VM with 32 vCPUs of an AMD EPYC and 128 GiB ran three rounds, with pyarrow 27.0.0 and no run to warm up. Each round ran `6a687fa`, then DuckDB, then `535f26b`, and round N had seed N, and also N + 3 for the small tensors.
Each input was dropped from the VM's page cache before each run. The vCPUs waited for the host for 15, 6 and 1 s under the old commit and DuckDB, and for 4, 3 and 1 s under the new one.
The machine got faster from round to round, which favours the new commit a little: its slowest run of the eight weeks is 0.44 of the old one's fastest.
To end within 30 minutes, the key ran only twice, and `6a687fa` did not run `week` or `gzip`. The refreshes came last, so they did not alternate with the old commit.

| | Ratios | Target | |
|---|---|---|---|
| 3 billion raw taps, to `6a687fa` | 0.41, 0.40, 0.41 | 0.33 | Missed |
| The same with a key, to `6a687fa` without | 0.46, 0.43 | | |
| The tidy full tensor, to `6a687fa` | 0.82, 0.83, 0.87 | 0.7 | Missed |
| Loading a raw week, to DuckDB | 0.56, 0.55, 0.59 | 0.33 | Missed |
| Loading csv.gz, to DuckDB | 0.18, 0.20, 0.20 | 0.5 | Met |
| The weekly refresh, to the median of `6a687fa` on the raw taps | 0.22, 0.21, 0.22 | 0.14 | Missed |
| 30 million nonzeros on 8 cores, medians of six | 0.93 | 1 | Met |
| 3 million nonzeros on 8 cores, medians of six | 1.03 | 1 | Met only within the noise |

- The shuffle of the raw taps takes 25 s, or 270 ns of a core for each row. The rest takes 24 s, so the target of 41 s would leave the shuffle 17.
- The tidy tensor's ratio is no better than at `a6819e6`. Saving and exporting gained 1.5 s, but it now converges after 10 exchanges instead of 8, with every seed, and trains for as long as `6a687fa`. The cause was not looked for.
- A warm fit saves little but the search: it has 7 exchanges, as a cold one has. The refresh was estimated at 2.5 s to add, 1 to open, 6 to train, and 2.5 to save and export. These take 7.2, 6.9, 8.3 and 2.2.
- With 3 million nonzeros the new commit was slower in four pairs, equal in one and faster in one. The difference is in the search, whose median went from 0.76 s to 0.88. Six pairs cannot tell that from noise.

Times are in seconds. Every fit converged with no failure event, and the nonzeros and totals are [those of the earlier runs](#every-run), checked in the same way. The taps have no repeats for the key to remove. `verify` was not run.

| Case | Commit | Seed | Whole | Loading | Peak, GB | Fit | Exchanges | List | Survey | Shuffle | Labels | Blocks | Search | Train | Save | Export |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| weeks | `6a687fa` | 1 | 125.91 | 102.62 | 45.04 | 0.30918 | 7 | 3.19 | 0.96 | 91.56 | 5.2 | 1.7 | 4.43 | 13.75 | 2.21 | 1.67 |
| weeks | `535f26b` | 1 | 51.19 | 34.02 | 48.11 | 0.30916 | 7 | 2.12 | 0.69 | 26.07 | 4.24 | 0.89 | 4.24 | 9.61 | 0.8 | 1.14 |
| weeks | `6a687fa` | 2 | 123.14 | 103.39 | 45.34 | 0.30866 | 7 | 3.17 | 0.94 | 92.94 | 4.78 | 1.57 | 2.33 | 12.13 | 2.23 | 1.72 |
| weeks | `535f26b` | 2 | 49.57 | 33.34 | 48.14 | 0.30863 | 7 | 1.93 | 0.61 | 25.17 | 4.64 | 0.99 | 2.64 | 10.06 | 0.86 | 1.2 |
| weeks | `6a687fa` | 3 | 116.01 | 96.43 | 46.06 | 0.30884 | 7 | 2.98 | 0.88 | 85.93 | 4.99 | 1.65 | 2.38 | 12.09 | 2.12 | 1.63 |
| weeks | `535f26b` | 3 | 47.85 | 32.45 | 48.3 | 0.30881 | 7 | 1.82 | 0.6 | 24.8 | 4.27 | 0.96 | 2.51 | 9.28 | 0.91 | 1.25 |
| keyed | `535f26b` | 1 | 57.58 | 39.94 | 71.1 | 0.30922 | 7 | 2.43 | 0.58 | 30.31 | 5.68 | 0.95 | 4.36 | 9.9 | 0.86 | 1.07 |
| keyed | `535f26b` | 2 | 53.55 | 39.00 | 71.7 | 0.30863 | 7 | 2.43 | 0.58 | 30.12 | 4.94 | 0.93 | 2.44 | 8.85 | 0.86 | 1.12 |
| week | `535f26b` | 1 | 14.59 | 5.60 | 16.84 | 0.27291 | 5 | 0.36 | 0.64 | 3.4 | 0.77 | 0.43 | 3.93 | 2.84 | 0.46 | 0.57 |
| week | `535f26b` | 2 | 13.93 | 5.31 | 17.36 | 0.27292 | 5 | 0.33 | 0.62 | 3.25 | 0.71 | 0.4 | 3.69 | 2.8 | 0.47 | 0.55 |
| week | `535f26b` | 3 | 13.77 | 5.29 | 17.11 | 0.27296 | 5 | 0.34 | 0.61 | 3.2 | 0.72 | 0.42 | 3.58 | 2.82 | 0.45 | 0.53 |
| gzip | `535f26b` | 1 | 9.61 | 3.82 | 10.85 | 0.27302 | 5 | 0.27 | 0.42 | 2.69 | 0.3 | 0.14 | 3.3 | 1.1 | 0.17 | 0.19 |
| gzip | `535f26b` | 2 | 9.53 | 3.81 | 10.71 | 0.27319 | 5 | 0.24 | 0.39 | 2.73 | 0.29 | 0.15 | 3.27 | 1.13 | 0.16 | 0.18 |
| gzip | `535f26b` | 3 | 9.38 | 3.78 | 10.85 | 0.27306 | 5 | 0.28 | 0.38 | 2.69 | 0.29 | 0.15 | 3.2 | 1.16 | 0.15 | 0.17 |
| tidy | `6a687fa` | 1 | 35.13 | 19.17 | 37.63 | 0.30647 | 8 | 1.02 | 0.11 | 14.11 | 3.06 | 0.87 | 2.88 | 9.34 | 1.43 | 1.24 |
| tidy | `535f26b` | 1 | 28.65 | 14.42 | 38.14 | 0.30654 | 10 | 0.95 | 0.08 | 9.32 | 3.07 | 0.99 | 2.83 | 9.19 | 0.44 | 0.64 |
| tidy | `6a687fa` | 2 | 34.78 | 18.89 | 37.91 | 0.30652 | 8 | 0.98 | 0.11 | 13.78 | 3.11 | 0.91 | 2.98 | 9.17 | 1.37 | 1.23 |
| tidy | `535f26b` | 2 | 28.88 | 14.29 | 38.52 | 0.30652 | 10 | 0.92 | 0.08 | 9.05 | 3.18 | 1.05 | 2.8 | 9.48 | 0.44 | 0.59 |
| tidy | `6a687fa` | 3 | 32.57 | 17.65 | 38.01 | 0.30662 | 8 | 0.91 | 0.1 | 13.01 | 2.73 | 0.9 | 2.74 | 8.68 | 1.3 | 1.13 |
| tidy | `535f26b` | 3 | 28.18 | 14.13 | 38.51 | 0.30667 | 10 | 0.9 | 0.08 | 8.96 | 3.13 | 1.05 | 2.84 | 9.06 | 0.42 | 0.62 |
| 30m | `6a687fa` | 1 | 3.03 | 0.63 | 1.28 | 0.32903 | 5 | 0.1 | 0.05 | 0.33 | 0.12 | 0.05 | 0.91 | 0.6 | 0.08 | 0.08 |
| 30m | `535f26b` | 1 | 2.85 | 0.57 | 1.25 | 0.32903 | 5 | 0.07 | 0.04 | 0.24 | 0.17 | 0.05 | 0.96 | 0.51 | 0.06 | 0.05 |
| 30m | `6a687fa` | 2 | 2.78 | 0.62 | 1.3 | 0.32908 | 5 | 0.08 | 0.05 | 0.33 | 0.11 | 0.05 | 0.81 | 0.49 | 0.08 | 0.07 |
| 30m | `535f26b` | 2 | 2.65 | 0.52 | 1.24 | 0.32908 | 5 | 0.08 | 0.04 | 0.24 | 0.11 | 0.04 | 0.82 | 0.46 | 0.06 | 0.05 |
| 30m | `6a687fa` | 3 | 2.67 | 0.61 | 1.32 | 0.32901 | 5 | 0.07 | 0.04 | 0.32 | 0.14 | 0.05 | 0.83 | 0.46 | 0.08 | 0.06 |
| 30m | `535f26b` | 3 | 2.57 | 0.53 | 1.23 | 0.32904 | 5 | 0.07 | 0.05 | 0.23 | 0.13 | 0.04 | 0.86 | 0.42 | 0.06 | 0.06 |
| 30m | `6a687fa` | 4 | 3.04 | 0.66 | 1.32 | 0.32904 | 8 | 0.09 | 0.05 | 0.37 | 0.1 | 0.05 | 0.69 | 0.77 | 0.08 | 0.07 |
| 30m | `535f26b` | 4 | 2.72 | 0.53 | 1.25 | 0.32904 | 8 | 0.07 | 0.04 | 0.24 | 0.14 | 0.04 | 0.63 | 0.77 | 0.06 | 0.05 |
| 30m | `6a687fa` | 5 | 2.96 | 0.67 | 1.32 | 0.32908 | 5 | 0.09 | 0.05 | 0.36 | 0.12 | 0.04 | 0.91 | 0.48 | 0.08 | 0.06 |
| 30m | `535f26b` | 5 | 2.67 | 0.55 | 1.24 | 0.32908 | 5 | 0.07 | 0.04 | 0.23 | 0.16 | 0.04 | 0.87 | 0.47 | 0.06 | 0.06 |
| 30m | `6a687fa` | 6 | 2.59 | 0.57 | 1.27 | 0.32908 | 5 | 0.07 | 0.04 | 0.31 | 0.1 | 0.04 | 0.8 | 0.45 | 0.07 | 0.08 |
| 30m | `535f26b` | 6 | 2.6 | 0.53 | 1.24 | 0.32908 | 5 | 0.06 | 0.04 | 0.22 | 0.16 | 0.05 | 0.84 | 0.45 | 0.06 | 0.06 |
| 3m | `6a687fa` | 1 | 2.01 | 0.28 | 0.88 | 0.33079 | 5 | 0.09 | 0.02 | 0.1 | 0.02 | 0.05 | 0.82 | 0.14 | 0.03 | 0.04 |
| 3m | `535f26b` | 1 | 1.93 | 0.23 | 0.92 | 0.33079 | 5 | 0.07 | 0.02 | 0.08 | 0.03 | 0.04 | 0.77 | 0.13 | 0.03 | 0.04 |
| 3m | `6a687fa` | 2 | 1.99 | 0.25 | 0.89 | 0.33083 | 5 | 0.08 | 0.02 | 0.08 | 0.02 | 0.04 | 0.85 | 0.13 | 0.03 | 0.04 |
| 3m | `535f26b` | 2 | 2.15 | 0.23 | 0.9 | 0.33087 | 5 | 0.07 | 0.02 | 0.07 | 0.03 | 0.04 | 1.04 | 0.13 | 0.03 | 0.03 |
| 3m | `6a687fa` | 3 | 1.67 | 0.22 | 0.88 | 0.33079 | 5 | 0.07 | 0.02 | 0.08 | 0.02 | 0.04 | 0.67 | 0.12 | 0.03 | 0.03 |
| 3m | `535f26b` | 3 | 1.74 | 0.20 | 0.91 | 0.33088 | 5 | 0.06 | 0.02 | 0.06 | 0.03 | 0.04 | 0.74 | 0.11 | 0.03 | 0.04 |
| 3m | `6a687fa` | 4 | 1.82 | 0.25 | 0.89 | 0.33089 | 5 | 0.08 | 0.02 | 0.08 | 0.03 | 0.05 | 0.7 | 0.13 | 0.03 | 0.03 |
| 3m | `535f26b` | 4 | 1.86 | 0.23 | 0.9 | 0.33086 | 5 | 0.07 | 0.02 | 0.07 | 0.03 | 0.04 | 0.79 | 0.12 | 0.03 | 0.03 |
| 3m | `6a687fa` | 5 | 2.07 | 0.24 | 0.88 | 0.33090 | 5 | 0.08 | 0.02 | 0.08 | 0.03 | 0.04 | 0.93 | 0.14 | 0.03 | 0.05 |
| 3m | `535f26b` | 5 | 2.07 | 0.24 | 0.9 | 0.33083 | 5 | 0.06 | 0.02 | 0.08 | 0.03 | 0.05 | 0.97 | 0.12 | 0.03 | 0.03 |
| 3m | `6a687fa` | 6 | 1.71 | 0.24 | 0.88 | 0.33082 | 5 | 0.07 | 0.02 | 0.08 | 0.03 | 0.04 | 0.65 | 0.11 | 0.03 | 0.03 |
| 3m | `535f26b` | 6 | 2.0 | 0.21 | 0.92 | 0.33087 | 5 | 0.06 | 0.02 | 0.06 | 0.02 | 0.05 | 0.98 | 0.14 | 0.03 | 0.03 |

| DuckDB 2.0.1, the statement alone | Seconds | Peak, GB |
|---|---|---|
| week | 9.98, 9.59, 8.98 | 55.31, 55.05, 54.36 |
| gzip | 20.76, 19.40, 19.20 | 14.43, 14.63, 14.43 |

The dataset's first eight weeks were added in 7.40, 7.23, 13.84, 6.85, 9.38, 6.85, 7.09 and 11.57 s. Why three of them were slower is not known, and a refresh could meet the same delay.
The dataset had no key, took 6.21 bytes a row, and was not dropped from the page cache. The cluster's memory was not measured.

| Refresh | Whole | Add | Of the add: list | Survey | Shuffle | Build | Save | Drop |
|---|---|---|---|---|---|---|---|---|
| 1 | 27.02 | 7.2 | 0.31 | 0.01 | 3.55 | 2.81 | 0.01 | 0.61 |
| 2 | 26.42 | 7.12 | 0.31 | 0.01 | 3.51 | 2.75 | 0.02 | 0.61 |
| 3 | 26.79 | 7.32 | 0.34 | 0.01 | 3.5 | 2.93 | 0.02 | 0.64 |

| Fit of the dataset | Whole | Fit | Nonzeros | Exchanges | List | Shuffle | Labels | Blocks | Search | Train | Save | Export |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Cold, the first eight weeks | 20.45 | 0.30863 | 2,928,053,264 | 7 | 0.04 | 5.54 | 0.01 | 0.94 | 2.3 | 9.11 | 0.81 | 1.17 |
| Refresh 1 | 19.21 | 0.30870 | 2,928,024,909 | 7 | 0.04 | 5.87 | 0.01 | 0.94 | 0.65 | 8.51 | 0.94 | 1.47 |
| Refresh 2 | 18.69 | 0.30867 | 2,928,024,047 | 7 | 0.05 | 5.78 | 0.01 | 0.88 | 0.63 | 8.29 | 0.81 | 1.41 |
| Refresh 3 | 18.83 | 0.30872 | 2,928,052,834 | 7 | 0.05 | 6.01 | 0.01 | 0.94 | 0.65 | 8.22 | 0.82 | 1.26 |
| Cold, the weeks of refresh 3 | 20.83 | 0.30871 | 2,928,052,834 | 7 | 0.04 | 5.77 | 0.01 | 0.94 | 2.3 | 9.21 | 0.84 | 1.18 |

## Earlier, at `a6819e6`

### Method

One VM with 32 vCPUs of an AMD EPYC and 128 GiB ran `6a687fa` and `a6819e6` in turn, with pyarrow 27.0.0 and no run to warm up. Each input was dropped from the VM's page cache before each run, DuckDB's too.

Three rounds were planned within 24 minutes. Building and generating took over six, so the limit came after the first fit of round 3, and there are two pairs.
In round 1 the vCPUs waited for the host for 273 s under `6a687fa` and 91 s under `a6819e6`, and in round 2 for 8 and 5 s. So the second pair is the fairer one.
The machine kept getting faster, and the old commit always ran first, which favours the new one: against the old commit's third run, the first row's 0.50 is 0.54.

### Against the targets

| | Ratio in each pair | Target | |
|---|---|---|---|
| 3 billion raw taps, to `6a687fa` | 0.55, 0.50 | 0.33 | Missed |
| The same with a key, to `6a687fa` without | 0.58, 0.62 | | |
| The tidy full tensor, to `6a687fa` | 0.79, 0.82 | 0.7 | Missed |
| Loading a raw week, to DuckDB | 0.78, 0.75 | 0.33 | Missed |
| Loading csv.gz, to DuckDB | 0.27, 0.25 | 0.5 | Met |
| 30 million nonzeros on 8 cores, to `6a687fa` | 0.73, 1.03 | 1 | Met in [ten more pairs](#the-small-tensors-again) |
| 3 million nonzeros on 8 cores, to `6a687fa` | 0.83, 1.06 | 1 | Met in [ten more pairs](#the-small-tensors-again) |

- Nearly all of the gain is in the shuffle, which includes reading: 92 s became 35 in the second pair, or 370 ns of a core for each row. The rest of that fit takes 28 s, so the target of 41 s would leave the shuffle 14.
- The shuffle gets through 1.0 to 1.2 GB of Parquet a second on all three large inputs in that pair. That disk's own rate was not measured, so it may be part of the limit.
- The peak memory of the eight weeks rose from 46 GB to 51, and is 76 with the key. That of one week fell from 25 GB to 19.
- The target for a week was set when DuckDB took 17 s, on another VM and other files.

### Every run

Times are in seconds. Every fit converged with no failure event. The totals of `weeks`, `keyed` and `gzip` equal the generator's count, and the others DuckDB's count or sum over the files.
Both commits found the same number of nonzeros. The taps have no repeats or corrections, so the key's cost is measured, but not that of removing rows. `verify` was not run.

| Case | Nonzeros | Total |
|---|---|---|
| weeks, keyed | 2,928,053,264 | 2,992,048,553 |
| week | 372,408,500 | 374,018,853 |
| gzip | 93,117,327 | 93,518,970 |
| tidy | 2,990,598,747 | 8,770,945,234 |
| 30m | 30,078,414 | 31,194,439 |
| 3m | 3,021,444 | 3,133,687 |

| Case | Commit | Seed | Whole | Loading | Peak, GB | Fit | Exchanges | List | Survey | Shuffle | Labels | Blocks | Search | Train | Save | Export |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| weeks | `6a687fa` | 1 | 141.67 | 117.76 | 45.33 | 0.30925 | 7 | 3.74 | 1.12 | 105.64 | 5.41 | 1.86 | 4.46 | 14.03 | 2.3 | 1.64 |
| weeks | `a6819e6` | 1 | 77.4 | 52.57 | 51.34 | 0.30918 | 7 | 3.1 | 0.88 | 41.39 | 5.31 | 1.89 | 4.52 | 14.71 | 2.35 | 1.85 |
| weeks | `6a687fa` | 2 | 124.35 | 103.25 | 46.09 | 0.30866 | 7 | 3.13 | 0.89 | 92.04 | 5.36 | 1.82 | 2.48 | 13.26 | 2.23 | 1.7 |
| weeks | `a6819e6` | 2 | 62.31 | 44.09 | 50.26 | 0.30866 | 7 | 2.42 | 0.7 | 34.7 | 4.68 | 1.59 | 2.18 | 11.32 | 1.93 | 1.5 |
| weeks | `6a687fa` | 3 | 114.69 | 94.94 | 45.94 | 0.30884 | 7 | 2.96 | 0.87 | 84.46 | 4.96 | 1.69 | 2.37 | 12.44 | 2.1 | 1.53 |
| keyed | `a6819e6` | 1 | 82.11 | 59.29 | 76.46 | 0.30918 | 7 | 4.28 | 0.74 | 45.99 | 6.64 | 1.65 | 4.38 | 13.12 | 2.32 | 1.62 |
| keyed | `a6819e6` | 2 | 77.59 | 57.35 | 75.41 | 0.30866 | 7 | 4.17 | 0.77 | 43.91 | 6.78 | 1.72 | 2.54 | 12.66 | 2.12 | 1.61 |
| week | `6a687fa` | 1 | 30.84 | 18.03 | 24.62 | 0.27322 | 6 | 0.68 | 1.11 | 14.32 | 0.92 | 1.01 | 4.65 | 4.62 | 1.01 | 1.15 |
| week | `a6819e6` | 1 | 17.33 | 7.42 | 18.32 | 0.27279 | 5 | 0.46 | 0.74 | 4.56 | 0.79 | 0.88 | 3.85 | 3.2 | 0.82 | 0.91 |
| week | `6a687fa` | 2 | 22.62 | 13.54 | 24.78 | 0.27293 | 5 | 0.56 | 0.79 | 10.61 | 0.78 | 0.8 | 3.54 | 2.97 | 0.74 | 0.78 |
| week | `a6819e6` | 2 | 16.01 | 7.06 | 18.79 | 0.27280 | 5 | 0.48 | 0.69 | 4.33 | 0.72 | 0.84 | 3.48 | 2.88 | 0.73 | 0.84 |
| gzip | `6a687fa` | 1 | 15.13 | 8.20 | 13.09 | 0.27313 | 5 | 0.38 | 0.69 | 6.56 | 0.24 | 0.32 | 3.71 | 1.4 | 0.26 | 0.27 |
| gzip | `a6819e6` | 1 | 11.07 | 5.22 | 11.8 | 0.27313 | 5 | 0.29 | 0.48 | 3.86 | 0.32 | 0.26 | 3.25 | 1.18 | 0.24 | 0.24 |
| gzip | `6a687fa` | 2 | 11.76 | 6.05 | 12.94 | 0.27323 | 5 | 0.27 | 0.47 | 4.85 | 0.21 | 0.26 | 3.19 | 1.14 | 0.22 | 0.22 |
| gzip | `a6819e6` | 2 | 10.93 | 5.04 | 11.86 | 0.27319 | 5 | 0.25 | 0.43 | 3.78 | 0.31 | 0.27 | 3.35 | 1.15 | 0.23 | 0.24 |
| tidy | `6a687fa` | 1 | 38.39 | 21.73 | 37.87 | 0.30669 | 8 | 1.14 | 0.12 | 16.1 | 3.4 | 0.98 | 3.19 | 9.38 | 1.5 | 1.3 |
| tidy | `a6819e6` | 1 | 30.16 | 14.10 | 37.84 | 0.30647 | 8 | 0.89 | 0.08 | 8.78 | 3.43 | 0.93 | 2.88 | 9.43 | 1.42 | 1.16 |
| tidy | `6a687fa` | 2 | 34.64 | 19.76 | 37.82 | 0.30652 | 8 | 1.06 | 0.11 | 14.61 | 3.07 | 0.93 | 2.81 | 8.56 | 1.38 | 1.06 |
| tidy | `a6819e6` | 2 | 28.25 | 13.59 | 37.63 | 0.30656 | 8 | 0.81 | 0.08 | 8.66 | 3.16 | 0.87 | 2.57 | 8.66 | 1.33 | 1.14 |
| 30m | `6a687fa` | 1 | 3.75 | 0.82 | 1.27 | 0.32908 | 5 | 0.1 | 0.06 | 0.47 | 0.14 | 0.06 | 1.37 | 0.69 | 0.1 | 0.08 |
| 30m | `a6819e6` | 1 | 2.74 | 0.55 | 1.26 | 0.32903 | 5 | 0.06 | 0.05 | 0.22 | 0.18 | 0.05 | 0.89 | 0.51 | 0.07 | 0.07 |
| 30m | `6a687fa` | 2 | 2.5 | 0.55 | 1.31 | 0.32883 | 5 | 0.07 | 0.05 | 0.29 | 0.1 | 0.04 | 0.83 | 0.4 | 0.07 | 0.07 |
| 30m | `a6819e6` | 2 | 2.58 | 0.52 | 1.27 | 0.32908 | 5 | 0.07 | 0.04 | 0.21 | 0.16 | 0.04 | 0.82 | 0.45 | 0.07 | 0.06 |
| 3m | `6a687fa` | 1 | 2.0 | 0.26 | 0.89 | 0.33079 | 5 | 0.07 | 0.02 | 0.09 | 0.03 | 0.05 | 0.87 | 0.15 | 0.03 | 0.04 |
| 3m | `a6819e6` | 1 | 1.65 | 0.22 | 0.88 | 0.33079 | 5 | 0.06 | 0.02 | 0.06 | 0.04 | 0.04 | 0.59 | 0.12 | 0.03 | 0.03 |
| 3m | `6a687fa` | 2 | 1.78 | 0.21 | 0.89 | 0.33087 | 5 | 0.07 | 0.01 | 0.07 | 0.02 | 0.04 | 0.77 | 0.11 | 0.03 | 0.03 |
| 3m | `a6819e6` | 2 | 1.89 | 0.23 | 0.88 | 0.33082 | 5 | 0.06 | 0.02 | 0.07 | 0.04 | 0.05 | 0.83 | 0.12 | 0.03 | 0.03 |

| DuckDB 2.0.1, the statement alone | Seconds | Peak, GB |
|---|---|---|
| week | 9.50, 9.37 | 55.8, 55.2 |
| gzip | 19.36, 19.79 | 14.6, 14.6 |

### The small tensors again

Two pairs could not tell, so another VM of that kind ran ten, with `04a539a`. The medians' ratios are 0.94 and 0.96, well within the ranges. All totals were exact, and the fits of a pair agreed to 0.1%.

| Case | Commit | Seconds of seeds 1 to 10 |
|---|---|---|
| 3m | `6a687fa` | 2.46, 1.96, 1.96, 2.43, 2.41, 1.82, 2.24, 2.68, 2.40, 1.98 |
| 3m | `04a539a` | 2.12, 1.89, 2.17, 1.99, 2.17, 2.48, 2.22, 2.44, 2.70, 2.04 |
| 30m | `6a687fa` | 3.80, 2.84, 3.40, 3.67, 2.74, 3.22, 3.48, 3.42, 3.70, 3.86 |
| 30m | `04a539a` | 3.42, 2.83, 3.61, 2.74, 3.32, 3.16, 3.33, 3.13, 3.54, 3.79 |
