# Raw taps on one machine

The new loader was meant to fit 3 billion raw taps in a third of the time of `6a687fa`. It takes half. [The manual](../docs/performance.md#raw-taps-and-tidy-counts) has the commands.

## Method

One VM with 32 vCPUs of an AMD EPYC and 128 GiB ran `6a687fa` and `a6819e6` in turn, with pyarrow 27.0.0 and no run to warm up. Each input was dropped from the VM's page cache before each run, DuckDB's too.

Three rounds were planned within 24 minutes. Building and generating took over six, so the limit came after the first fit of round 3, and there are two pairs.
In round 1 the vCPUs waited for the host for 273 s under `6a687fa` and 91 s under `a6819e6`, and in round 2 for 8 and 5 s. So the second pair is the fairer one.
The machine kept getting faster, and the old commit always ran first, which favours the new one: against the old commit's third run, the first row's 0.50 is 0.54.

## Against the targets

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

## Every run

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

## The small tensors again

Two pairs could not tell, so another VM of that kind ran ten, with `04a539a`. The medians' ratios are 0.94 and 0.96, well within the ranges. All totals were exact, and the fits of a pair agreed to 0.1%.

| Case | Commit | Seconds of seeds 1 to 10 |
|---|---|---|
| 3m | `6a687fa` | 2.46, 1.96, 1.96, 2.43, 2.41, 1.82, 2.24, 2.68, 2.40, 1.98 |
| 3m | `04a539a` | 2.12, 1.89, 2.17, 1.99, 2.17, 2.48, 2.22, 2.44, 2.70, 2.04 |
| 30m | `6a687fa` | 3.80, 2.84, 3.40, 3.67, 2.74, 3.22, 3.48, 3.42, 3.70, 3.86 |
| 30m | `04a539a` | 3.42, 2.83, 3.61, 2.74, 3.32, 3.16, 3.33, 3.13, 3.54, 3.79 |
