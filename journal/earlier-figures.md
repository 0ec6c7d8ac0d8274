# Figures of earlier commits

This was the manual's page on performance at `657ee745`, and [at `db07b823`](#the-page-at-db07b823). [That page](../docs/performance.md) now has only the latest figure of each kind.

Unless a section says otherwise:

- Fits have rank 32 and default settings. A time is the whole command's, from launch to exported files, with a local cluster's start.
- Each figure names the commit that ran, or else the one that recorded it. Only raw taps, the tidy counts beside them, and the small tensors were read by the present design of loader. VMs of one kind differ by twice, so compare only within a table.
- Memory is the peak of all processes together, without the page cache.
- The full tensor has 40,000,000 riders, 12,000 stations and 3.0 billion nonzeros, with far more patterns than the rank (`generate --kind neighbourhoods`).
  A warm fit is of the next week, from the cold result.

## One machine

### Raw taps and tidy counts

A VM with 32 vCPUs of an AMD EPYC and 128 GiB that ran nothing else, at `19dc10a`, in turns with the release at `6a687fa`. Each cell has seeds 1 to 3, and every input was read from the disk.
Every fit converged and had its input's exact total. `verify` was not run. Bold figures miss their targets. [The journal](raw-taps-on-one-machine.md) has earlier runs.

```sh
python benchmarks/raw_taps.py DIR --generate
python benchmarks/raw_taps.py DIR weeks keyed week gzip tidy 30m 3m --seed 1
python benchmarks/duckdb_counts.py DIR/week    # and DIR/gzip
```

Raw taps are those of `generate --raw`: a row for each tap, with cards, stations and fares as text. They are fitted with `--modes card,station,time:hour-of-week,fare`.

| Input | Seconds | `6a687fa` | Ratio, and target | Most memory, GB (`6a687fa`) | Fit of seed 2 (`6a687fa`) |
|---|---|---|---|---|---|
| 3 billion raw taps: eight weeks of 22 million cards, 35 GB of Parquet | 39.2, 38.1, 34.1 | 128.1, 122.6, 120.1 | 0.28 to 0.31; a third is met | 38 (46) | 0.3086 (0.3087) |
| The same with [`--key card,transaction`](../docs/repeats.md), once at `5adc63c` | 47.7 | | | 58 | |
| Their first week: 374 million taps, at `535f26b` | 14.6, 13.9, 13.8 | | | 17 | 0.2729 |
| 94 million taps in 2.1 GB of csv.gz, at `535f26b` | 9.6, 9.5, 9.4 | | | 11 | 0.2732 |
| The full tensor as tidy integers, 11 GB of Parquet | **24.2, 23.8, 23.2** | 32.9, 34.0, 32.8 | 0.702 to 0.73; 0.7 is missed | 38 (38) | 0.3064 (0.3065) |

| Seconds, seed 2 | List and survey | Shuffle | Labels and blocks | Search | Train | Save | Export | Exchanges |
|---|---|---|---|---|---|---|---|---|
| 3 billion raw taps | 1.3 | 18.4 | 4.7 | 2.3 | 8.2 | 0.8 | 1.1 | 7 |
| The full tensor, tidy | 0.9 | 7.6 | 3.8 | 2.7 | 6.7 | 0.4 | 0.6 | 12 |

Loading is the first three of these columns. DuckDB 2.0.1 groups the same files into a table in memory, and finds as many nonzeros and the same total.

| Seconds to load | elastic-cp | DuckDB | Ratio, and target |
|---|---|---|---|
| 374 million taps, Parquet, at `5adc63c` | **4.4, 4.5** | 9.2 | 0.48; a third is missed |
| 94 million taps, csv.gz, at `535f26b` | 3.8, 3.8, 3.8 | 20.8, 19.4, 19.2 | 0.18 to 0.20; half is met |

At `881684d` the 3 billion raw taps took 40.0 to 41.1 s, in three turns with `e85b66e` at 39.7 to 45.2. A nightly add with a key took [7% longer](checking-the-datasets-fixes.md#what-the-fixes-cost).

`python benchmarks/spans.py DIR` shows what the nodes do within each phase.

### The weekly refresh

A refresh adds a raw week, drops the oldest, fits from last week's result and exports. These ran on a quiet VM with 32 vCPUs of an AMD EPYC without AVX-512 and 128 GiB, at `658246e6`, in turns with `fe49e0b7`.
Each run started a cluster and loaded eight weeks of 16 million cards, which is 2.2 billion taps, as a [dataset](../docs/datasets.md) without a key, in 6.2 bytes a row. The new week is read from the disk, and the dataset is left in the page cache.

```sh
python benchmarks/refresh.py DIR --riders 16000000 --refreshes 1    # each commit's own script
```

| On a running cluster: seconds of every run | `fe49e0b7` | `658246e6` | Ratio of medians | Target |
|---|---|---|---|---|
| The refresh | 19.8, 18.6, 18.8 | **15.9, 15.4, 14.8** | **0.82** | A third |
| A cold fit of the stored weeks | 19.0, 15.0, 15.5 | **13.2, 13.2, 13.4** | **0.85** | 0.6 |

Bold figures miss their targets, which were set for 3 billion taps. Every fit converged with the exact total, and the two commits' fits agree within 0.1%.
The host was busy during the first run of `fe49e0b7`. [The journal](the-refresh-as-one-job.md#in-turns-with-the-two-commands) has the phases.

### Small tensors

The cases `30m` and `3m` above, on 8 cores of that VM, in the same turns. Each figure is the median of seeds 1 to 3, with the range.

| Nonzeros | Seconds | `6a687fa` | Target: no slower | Memory, GB |
|---|---|---|---|---|
| 30 million | 2.58 (2.45–2.59) | 2.58 (2.42–2.95) | Met: 1.00 | 1.3 |
| 3 million | **1.80** (1.75–1.90) | 1.54 (1.52–2.21) | Missed: 1.17, in the search | 0.9 |

Over twelve seeds in turn at `df75055`, 3 million took **1.09** of the release's time.

### In little memory

`python benchmarks/bounded_memory.py DIR ample 4GB` fits 1.5 billion raw taps on 8 cores of a shared Xeon, as recorded at `9135341`. In three alternating pairs that took 61 to 63 s in 22 GB, and with `--memory 4GB` 84 to 91 s in 3.1 GB.
That is 1.38 to 1.48 times as long (target: 1.5). The file cache held the spills, so a slow disk is not measured. [The journal](bounded-memory.md) has every run.

### From last week's result

A VM of the same kind, at `b344225`, with the tidy full tensor. With `python benchmarks/one_machine.py DIR --seed S` for seeds 11 to 13, all verified, a warm fit took 23.3 to 26.6 s and a cold one 27.8 to 28.9.

### Other losses

These are the seconds until a whole command converges, by nonzeros and rank, in single runs on 3 vCPUs of a busy machine, recorded at `f5c0f63`. Bold figures are over 4 times Poisson's.

    python benchmarks/loss_speeds.py DATA --seed 5 [--rows 3000000]

| Loss | 0.2 million, rank 8 | 32 | 128 | 3 million, rank 8 | 32 | 128 |
|---|---|---|---|---|---|---|
| `poisson` | 3.8 | 3.3 | 5.9 | 3.4 | 3.2 | 5.6 |
| `gaussian` | 4.2 | 8.4 | 22.9 | 3.9 | 9.9 | **25.5** |
| `huber` | 4.5 | 5.8 | 15.0 | 9.4 | 12.5 | **Over 40** |
| `negative-binomial` | 5.8 | 7.9 | 9.9 | 7.0 | 9.7 | **25.1** |
| `beta` | 7.1 | **20.5** | 12.9 | 10.9 | **18.5** | **Over 40** |
| `bernoulli-odds` | 5.1 | 8.8 | **54.0** | 9.8 | **18.5** | **Over 40** |
| `gamma` | 4.7 | 5.0 | 6.1 | **18.6** | **15.9** | 14.5 |
| `rayleigh` | 5.0 | 4.0 | 6.2 | **21.3** | 9.3 | 12.8 |
| `poisson-log` | **24.7** | 11.5 | **53.1** | **33.4** | **Over 40** | **Over 40** |
| `bernoulli-logit` | 11.2 | 12.8 | Not run | **Over 40** | **Over 40** | **Over 40** |

`beta:2` is also slow on very skewed counts. One such fit was still rising after 120 exchanges, and ended as `stopped` at its limit of 40 s.

### After the fit

These are single runs, on the machine and dataset of [the weekly refresh](#the-weekly-refresh), after each commit's first refresh and a restart of its cluster. The host was busy during that run of `fe49e0b7`, which may flatter the ratios.
Bold figures miss their targets.

```sh
python benchmarks/questions.py DIR --command PATH_OF_ELASTIC_CP
```

| Seconds on a running cluster | `fe49e0b7` | `658246e6` | Ratio | Target |
|---|---|---|---|---|
| A cold fit of the eight weeks | 16.5 | **12.8** | **0.78** | A ratio of 0.6 |
| The same again at rank 16 | 9.1 | **10.3** | **1.13** | A ratio of 0.7 |
| Weekends only, rank 16 | 10.2 | **7.7** | **0.75** | A third |
| Students only, rank 16 | 9.8 | **6.8** | **0.69** | A third |
| Without riders: two weeks by fare, rank 8 | 10.3 | **5.5** | 0.54 | 3 s |
| Without riders: eight weeks by date, rank 8 | 32.3 | **5.0** | 0.15 | 3 s |
| A fit of one week, 272 million taps | 8.1 | 7.3 | 0.90 | |
| `changes` in the week after it | No such command | 2.6 | | 3 s |
| `anomalies` in the week after it | 4.3 | 2.4 | 0.55 | 3 s |
| `assign` of the week after it | 5.2 | **4.6** | 0.88 | 3 s |
| `verify` of the fitted week | 5.2 | **4.4** | 0.85 | 3 s |
| `inspect` of the dataset | 1.6 | 0.95 | 0.59 | |
| `status`, which is a command's own cost | 0.73 | **0.55** | 0.75 | 0.3 s |

Each fit had the same total and nonzeros at both commits, and their fits agree within 0.2%.

Files take longer than a dataset. On a week's files of 375 million taps, `benchmarks/weekly_commands.py DIR` gave 8.1 s for `inspect`, and in single runs 14 for `fit` and 50 for `verify`, as recorded at `19dc10a`.

### Against the release at `b34adea`

Today's loader has not been timed beside it. The one before, at `2cc25bb`, fitted the tidy full tensor in 38.8 to 39.9 s against 30.8 to 34.9, because it searched for repeated rows.
Those were three runs of each in turn on 32 vCPUs, from the page cache. [The journal](cost-of-correctness.md) has other inputs and losses.

### Against a tenth of the data, and the first version

At `b344225`, on a VM of the same size whose host was busy. These cold fits were not verified.

```sh
python benchmarks/job.py DIR --cold --no-verify
```

| | Seconds | Memory, GB | Fit |
|---|---|---|---|
| 300 million nonzeros, three runs | 10.3 (7.5–10.8) | 9.7 | 0.3071 |
| 3 billion, one run | 40.6 | 37.9 | 0.3066 |
| 3 billion with the first complete version, `32cd7d6`, one run | 97.6 | | 0.3004 |

Ten times the data takes 4 times the time and the memory (target: 11).

### With repeated kills

```sh
elastic-cp generate DIR --kind neighbourhoods --riders 4000000
python benchmarks/kills.py DIR --nodes 32 --pairs 3
```

A node is killed within a second of the submission, and then every 3 to 5 s, which makes two or three kills. On that busy VM, with three seeds, all verified,
300 million nonzeros took 7.4 to 9.3 s clean and 7.9 to 9.7 s with kills. The ratios were 0.94 to 1.07 (target: 2). They [grow with the nonzeros a core](gaps-between-failures.md).

## Raw taps on separate machines

Each machine wrote its part with `generate --raw --weeks N --part I/MACHINES` to its own disk, and it stayed in the page cache. The clusters were running, kept three copies, and sent the result to one of their machines.
Every total was exact, and `verify` was run only where it says so. Bold figures miss their targets.

| [16 machines of 8 cores](moving-work-on-16-machines.md), 5.4 billion taps, at `52159b9` | Seconds of every run | Target |
|---|---|---|
| A cold fit of the files | **38.6** | 25 |
| The weekly refresh | **31.2, 25.8** | 15 |
| The refresh at 1 Gbit/s | **45.4** | 30 |
| A cold fit at 1 Gbit/s [with a later budget](losses-on-full-links.md#a-machine-that-could-not-send), recorded at `19dc10a`, in 12 bytes a row; with a key, 15 | **67.3, 65.7; 78.1** | 62; 70, which is 1.3 times the link's need |

| [64 machines of 4 cores](a-year-on-64-machines.md), 35 billion taps, at `23c8730` | Seconds of every run | Target |
|---|---|---|
| Adding 52 weeks | 229.7, **359.9** | 240 |
| Fitting them, with the week as a fifth mode | 74.7; **101.6** without its export, for which the client had no room | 90 |
| Fitting eight of them | 20.1, 22.2, **29.0** | As from a dataset of eight: 22.8, 16.0, 24.0 |

`benchmarks/separate_machines.py` ran 762 million taps on [70 one-core machines](the-refresh-on-separate-machines.md), first with `39b1c54e` and then with `fe49e0b7`. Each machine had the load that 499 have below.

| 70 machines of one core: seconds of every run | `fe49e0b7` | `39b1c54e` | Target for 512 |
|---|---|---|---|
| A cold fit of the dataset | 14.3, 12.6 | **14.5**, 12.7 | 13 |
| The weekly refresh | 18.3, 17.2, 15.6 | **23.0, 13.7, 15.7** | 11 |
| The dataset's fit with two machines killed | 31.9, with its leader among them | **24.2**, which `verify` confirmed | 8 more than without |
| A question without riders; eight at once | 12.0; not run | **12.6; 28 to 60** | 6; 10 |
| A cold fit of the files | 26.6 | **38.0**, on half of the machines, since it followed those questions | 23 |

These are single runs of 5.4 billion taps on 499 one-core machines at `fe49e0b7`, by a model-run check. Every total was exact. [The journal](raw-taps-on-499-machines.md#the-runs) has the phases and their causes.

| 499 machines of one core | Seconds | Target |
|---|---|---|
| A cold fit of the files; of the dataset | **45.0, 42.6; 27.0** | 23; 13 |
| The weekly refresh | **32.0** | 11 |
| The dataset's fit with eight failures | **49.4** | 8 more than without |
| A question without riders; eight at once | **24.8; 76 to 99** | 6; 10 |

## Slow, lost and new machines

Eight machines of 0.45 of a core on one busy computer fit 101 million nonzeros, as recorded at `19dc10a`. Times are multiples of a clean job's 16 to 23 s. The journal has the methods for [slow](dealing-ranges.md) and [lost](machines-that-go-and-come.md) machines, and for raw taps and datasets.

| One slow machine, three runs (target: 1.3) | At a fifth | At a twentieth |
|---|---|---|
| From the search | 1.21 to 1.26 | **1.40 to 1.52** |
| From training | 1.02 to **1.31** | 1.04 to **1.37** |
| The same, and it leads | 1.14 to **1.51** | 1.21 to **1.33** |

| One run in each phase | | Target |
|---|---|---|
| One machine replaced every 8 s; every 4 s | 2.06; **no end** | 2, for every 4 s |
| A quarter stopped together, on notice | 1.13 to **1.35** | 1.3 |
| A zone of three lost | 1.29 to 1.53 | 2 |
| Four machines double as loading begins | **0.82** | 0.75 |
| The same as training begins: of the remaining time, in three runs of 303 million nonzeros | 0.71 to 0.75 | 0.75 |

## Many analysts

With `benchmarks/fair_shares.py` on 2 local nodes, a small job behind 20 middling ones takes 1.6 times as long as alone (target: 2). On machines of under one core it takes 1.8 to **3.4** times. Both were recorded at `19dc10a`.

`benchmarks/one_dataset.py --riders 14000000 --seed 2` has 50 analysts on 24 nodes of a 32-core machine. These are single runs at `d4fb4e7`. [The journal](fair-shares.md#fifty-analysts) has more.

| | Measured | Target |
|---|---|---|
| Jobs an hour, with `--think 2` | **1,200** | Three times the 540 of `6a687fa` |
| The weekly fit over its time alone, with `--think 8` | 1.1 to 1.2 | 1.3 |
| The slowest 1% of small jobs over their time alone: beside that fit; with `--fail` | **11.4; 5.8** | 3 |

`python -m benchmarks.many_clients FOLDER load --clients 200` has many clients ask small questions of one dataset, and checks every answer. A load of that kind gave these rates on four one-node machines, which shared 8 cores with etcd and the clients. Each figure is one run, on a busy host. [The journal](the-leader-serves-the-clients.md#measurements) has the latencies and the missed targets. The newer figures are of a commit whose search ended early. That was [taken out again](a-search-that-comes-to-rest.md), so today's rates are probably lower.

| Jobs a minute | 10 clients | 50 | 200 | 200, leader killed |
|---|---|---|---|---|
| `fe49e0b7` | 99, 117, 102 | 31, 68, 43 | 0, 8, 0 | 9, 36, 25 |
| `3fbee65d` | 246, 297, 369 | 147, 280, 300 | 84, 184 | 61, 153 |

## 512 separate machines

The full tensor on the own disks of 512 one-core VMs, with a client of four cores, at `56fd816`. The cluster is already running.

```sh
elastic-cp generate WEEK0 --kind neighbourhoods --seed 41 --part I/512    # on each machine; and WEEK1, with --week 1
elastic-cp fit WEEK0 --rank 32 --seed S --cluster cluster.json --out RESULT
elastic-cp fit WEEK1 --seed S --cluster cluster.json --out NEXT --warm-start RESULT
```

| Seconds, of every run | Cold | Warm | Target | Fit, cold |
|---|---|---|---|---|
| Seeds 1, 2, 3, and 1 again | 18.4, 14.1, 14.4, 15.3 | **12.9, 12.1**, 12.0, **13.3** | 20 and 12 | 0.3077 to 0.3088 |
| `--method sync` | 14.5 | | | 0.3087 |
| Failures from `loaded` on | 25.5, **30.0** | 22.1, 22.0, **25.3** | 12 more | 0.3082, 0.3084 |
| Failures from the last block's building on | **50.4** | | 12 more | 0.3089 |
| `56597c8` | 76.5 | 32.8 | | 0.3068 |

| Seed 2 | Client's start | List and survey | Shuffle | Labels and blocks | Search | Train | Save | Export | Exchanges | Core-seconds held |
|---|---|---|---|---|---|---|---|---|---|---|
| Cold | 1.2 | 0.6 | 3.1 | 1.0 | 3.2 | 2.7 | 0.4 | 2.1 | 6 | 7,200 |
| Warm | 1.2 | 0.6 | 3.1 | 0.8 | 1.4 | 2.2 | 0.5 | 2.3 | 5 | 6,200 |

- Bold figures miss their targets. [The journal](twenty-seconds.md) says what limits each phase.
- The first cold run, and that of `56597c8`, were each the first job after the cluster's start. The latter spent 28 s outside all phases.
- The failures come 2 s apart: an owner killed, another paused for 30 s, the coordinator killed, and five workers frozen for good.
  `loaded` comes 2 to 4 s after the blocks are built. Failures before it can leave a paused machine with the only copy of its input, and the job waits for it.
- `verify` recomputed the results of seeds 1 to 3, with and without failures. The losses agreed to 3e-9.

## Many nodes

### Packed on one machine

A VM with 32 vCPUs on a busy host, at `b344225`, with 30 million nonzeros and a block on each node. One run, verified, with no stall.

```sh
python benchmarks/packed_nodes.py 1000 --input DIR --seed 5
python benchmarks/idle_leader.py 2048
```

| | Measured | Target |
|---|---|---|
| 1,000 nodes: all joined after | 2.6 s | 60 s |
| Private memory of an idle node: median, largest | 10, 19 MB | 20 MB |
| Cores that the idle cluster uses: just after its start, and once settled | 2.6, 1.0 | |
| From submission to convergence | 10.6 s | Converges |
| Requests in that fit: all nodes, the coordinator's | 285,000, 2,800 | |
| The idle leader's share of a core, three times 10 s: 1,000 nodes, 2,048 | 2.8 to 3.0%, 3.0 to 3.1% | 5% |

`python benchmarks/ledger_crowd.py 500` starts the ledger's callers of 500 machines together, against three hosts that share one busy core. In one run, recorded at `e85b66e`, the last was answered after 7.9 s.

### Control traffic

What the busiest node sends and receives, counted in the [simulator](../docs/testing.md) with a block on every node and one seed, as recorded at `b344225`.
Reports and steps are like the weekly fit's, but the tensor has 160 rows, so its own bytes hardly count. Neither does the ledger. The last row takes 22 GB and 12 minutes.

```sh
PYTHONPATH=. python benchmarks/control_traffic.py MACHINES CORES
```

| Machines × cores | Idle: requests a second | Idle: kB a second | One fit: requests | One fit: MB |
|---|---|---|---|---|
| 32 × 1 | 82 | 28 | 2,465 | 2.1 |
| 512 × 1 | 70 | 23 | 1,296 | 1.3 |
| 128 × 16 | 98 | 26 | 1,632 | 1.7 |
| 512 × 16 | 142 | 37 | 3,182 | 4.5 |

The target is three times the first row, and the last meets it. The leader's bytes [still grow](sums-in-the-tree.md), by about half a kilobyte for each further node.

## Against other programs

These figures are of **`56597c8`**. The search has become shorter since, and they were not measured again.

The fastest programs that we know are ALTO's CP-APR for the Poisson loss and SPLATT's ALS for the Gaussian. Each input has 3 million nonzeros, and one scorer judges all factors.
These are whole commands on 3 cores of a busy host, with seeds 1 and 2. The peers read their own binary format and write no model.
ALTO runs 100 iterations, where it has not converged, and SPLATT up to 50. [The journal](large-modes.md) has their settings.

```sh
taskset -c 0-2 python benchmarks/peer_programs.py DIR --alto PATH --rank 24 --seeds 1 2
```

| Input | Program | Seconds | Fit | Memory, MB |
|---|---|---|---|---|
| The stand-in, rank 32 | ALTO | 16.4, 10.5 | 0.3235, 0.3173 | 252, 252 |
| | elastic-cp | 5.7, 6.1 | 0.3311, 0.3311 | 343, 346 |
| `wide-two`, rank 24 | ALTO | 24.1, 26.9 | 0.1859, 0.1845 | 88, 95 |
| | elastic-cp | 16.1, 15.5 | 0.1897, 0.1888 | 286, 293 |
| `wide-three`, rank 24 | ALTO | 41.3, 42.3 | 0.1224, 0.1203 | 245, 245 |
| | elastic-cp | 21.2, 22.0 | 0.1251, 0.1251 | 432, 444 |
| `signed`, Gaussian, rank 32 | SPLATT | 3.3, 2.4 | 0.6699, 0.6816 | 205, 205 |
| | elastic-cp | 4.3, 4.4 | 0.7325, 0.7325 | 393, 387 |

GenTen and pyttb are [far slower](peers.md) than these two.

## The memory estimate

`inspect` and the cluster's check use one estimate. Here it is beside the peak of a whole `fit` on three busy cores, stopped after 35 s if it had not converged. One run each, at `e811d35`.

```sh
taskset -c 0-2 python benchmarks/memory.py DIR CASE --seconds 35
```

| Case | Shape | Rows, millions | Rank | Estimate, GB | Peak, GB |
|---|---|---|---|---|---|
| `few-trips` | 2,703,453 × 500 × 168 | 10.0 | 32 | 1.92 | 1.31 |
| `few-trips-gaussian` | 807,636 × 500 × 168 | 3.0 | 16 | 1.59 | 1.15 |
| `commuters` | 398,636 × 1,200 × 168 × 9 | 29.6 | 32 | 1.18 | 0.85 |
| `three-large` | 19,985 × 14,994 × 9,995 | 3.0 | 128 | 1.12 | 0.94 |
| `three-large-gaussian` | 19,985 × 14,994 × 9,995 | 3.0 | 48 | 1.59 | 1.20 |
| `three-large-beta` | 19,985 × 14,994 × 9,995 | 3.0 | 48 | 0.96 | 0.82 |
| `afresh` | 12,657 × 9,494 × 6,330 | 1.9 | 128 | 1.07 | 0.87 |
| `afresh-beta` | 3,196 × 2,400 × 1,600 | 0.5 | 48 | 0.49 | 0.37 |
| `signed` | 133,963 × 300 × 168 | 19.8 | 16 | 1.09 | 0.89 |
| `binary` | 192,847 × 240 × 24 | 10.1 | 16 | 0.73 | 0.56 |
| `visits-poisson-log` | 76,998 × 240 × 24 | 4.0 | 48 | 0.56 | 0.51 |
| `visits-beta` | 76,998 × 240 × 24 | 4.0 | 48 | 0.55 | 0.50 |
| `three-large-poisson-log` | 19,985 × 14,994 × 9,995 | 3.0 | 48 | 1.25 | 0.91 |
| `wide-two-huber` | 65,093 × 39,589 × 24 | 2.0 | 16 | 1.20 | 0.93 |
| `taps` | 267,996 × 1,200 × 168 × 9 | 20.9 | 32 | 2.26 | 1.92 |

The estimate should be 1 to 1.5 times the peak, and these are. It is the largest of loading, the search, and training while a version is measured. A tensor that is fitted afresh for the predictive fit adds that fit.

With many repeats in the input, as in raw taps, every row is counted as an entry until the blocks are built.

## The page at db07b823

### One machine

#### The weekly refresh

A refresh adds a raw week, drops the oldest, fits from last week's result and exports. These ran on a quiet VM with 32 vCPUs of an AMD EPYC without AVX-512 and 128 GiB, in turns with `fe49e0b7`. Each run started a cluster and loaded eight weeks of 16 million cards, which is 2.2 billion taps, as a [dataset](../docs/datasets.md) without a key. The new week is read from the disk, and the dataset is left in the page cache.

```sh
python benchmarks/refresh.py DIR --riders 16000000 --refreshes 2    # each commit's own script
```

| On a running cluster: seconds | `fe49e0b7` | `2fe77598` | Ratio of medians | Target |
|---|---|---|---|---|
| The refresh, twice in each run | (26.5, 28.5), 17.8, 18.4, 18.7, 20.1 | **15.1, 13.6, 14.7, 12.1, 13.8, 16.4** | **0.77** | A third |
| A cold fit of the stored weeks | (23.0), 14.6, 15.7 | **12.5, 12.3, 12.9** | **0.82** | 0.6 |

The host was very busy during the run in brackets, so the ratios leave it out. Every fit converged with the exact total, and the two commits' fits agree within 0.2%. The newer script keeps last week's job, as the weekly schedule does, so that its riders' rows are used. [The journal](where-the-time-goes.md#one-machine) has the phases.

#### After the fit

These are single runs on the same dataset, after a restart of its cluster. The host was busy in both runs that `fe49e0b7` has had. The table has the quicker one, which may still flatter the ratios.

```sh
python benchmarks/questions.py DIR --command PATH_OF_ELASTIC_CP
```

| Seconds on a running cluster | `fe49e0b7` | `2fe77598` | Ratio | Target |
|---|---|---|---|---|
| A cold fit of the eight weeks | 16.5 | **10.9** | **0.66** | A ratio of 0.6 |
| The same again at rank 16 | 9.1 | **6.5** | **0.71** | A ratio of 0.7 |
| Weekends only, rank 16 | 10.2 | **6.5** | **0.64** | A third |
| Students only, rank 16 | 9.8 | **6.0** | **0.61** | A third |
| Without riders: two weeks by fare, rank 8 | 10.3 | **4.4** | 0.43 | 3 s |
| Without riders: eight weeks by date, rank 8 | 32.3 | **3.8** | 0.12 | 3 s |
| A fit of one week, 272 million taps | 8.1 | 6.6 | 0.82 | |
| `changes` in the week after it | No such command | 2.6 | | 3 s |
| `anomalies` in the week after it | 4.3 | 2.5 | 0.58 | 3 s |
| `assign` of the week after it | 5.2 | **4.3** | 0.82 | 3 s |
| `verify` of the fitted week | 5.2 | **4.6** | 0.88 | 3 s |
| `inspect` of the dataset | 1.6 | 1.0 | 0.63 | |
| `status`, which is a command's own cost | 0.73 | 0.27 | 0.37 | 0.3 s |

The two fits without riders are 0.24% below those of `fe49e0b7`, and the others are within 0.2%.

### 496 separate machines

Both releases ran in turns on the same one-core VMs, whose network is tunnelled through their own cores. The window has 5.4 billion raw taps of 68 million cards, and each machine had its part of the files on its own disk. The result has 1.8 GB, and went through one client of four cores, since the machines had no shared storage. The targets allow 3 s for that.

```sh
python benchmarks/separate_machines.py cluster.json TAPS RESULTS add window refresh question questions files
```

| Seconds | `fe49e0b7` | `060b946d` | Target |
|---|---|---|---|
| The weekly refresh | 40.2, 38.6, 35.7 | **25.5, 22.3, 24.6** | 14 |
| Of which the export | 13.6, 15.7, 14.4 | 8.1, 7.3, 6.6 | |
| Adding eight weeks | 54.8 | 34.7 | |
| A cold fit of the dataset | 33.7 | **23.0** | 16 |
| The same with eight failures, the leader's among them | Not run | **37.1** | 8 more than without |
| A cold fit of the files | Not run | **40.3** | 26 |
| A question without riders; eight at once | Not run | **23.1; 24 to 39** | 6; 10 |

Every total of eight weeks equalled the generator's, and the two releases' fits agree within 0.02%. `verify` of the result with failures had not ended after 110 s. The single question lost 10 s to [a fault](bugs/a-question-connected-to-every-holder.md) whose remedy has not been timed there. [The journal](where-the-time-goes.md) shows where the time goes, stage by stage.

### Slow and lost machines

Eight machines of 0.45 of a core each ran on one busy computer. These are single runs at `78d5c53f`, as multiples of a clean job's time. [The journal](failures-before-the-first-step.md) has the method.

| | `fe49e0b7` | `78d5c53f` | Target |
|---|---|---|---|
| One machine is replaced every 4 s | No end | **No end in 150 s** | 2 |
| One machine runs at a fifth or a twentieth | 1.02 to 1.40 | 1.06 to **1.42** | 1.3 |

[Convergence](../docs/convergence.md) compares `elastic` with `sync` and `average`.

### Many analysts

Clients ask small questions of one dataset, and every answer is checked. Four one-node machines, etcd and the clients shared four cores of a busy host, which is half of the size that the targets were set for. [The journal](a-crowd-that-never-collapses.md) has the method, and `python -m benchmarks.many_clients FOLDER load --clients 100` makes such a load.

| | `fe49e0b7` | `f7f9e60b` | Target |
|---|---|---|---|
| Jobs a minute, with five clients | 111, 105, 105 | **147, 162, 162** | Twice the release's |
| With 100 clients | 10, 32, 6 | **133**, 142, 168 | 0.9 of the best |
| The slowest 1% of those, over the median | | At most 1.2 | 2 |
| With the leader killed: the share of the rate; the longest pause | | 0.88; 3.8 s | 0.75; 5 s |
| 200 submissions at once are accepted after | | **6.1 to 6.6 s** | 3 s |
| The idle leader's share of a core, after 100,000 deleted jobs | | 1.7% | 3% |

Through [a gateway](the-gateway.md#the-crowd-through-it), 50 clients got 132, 114 and 138 jobs a minute, in turns with 126, 124 and 120 without it. With 200 clients, killing the leader paused them for **11.6 s**, in one run.

### Wide tensors

These tensors have 30 million nonzeros, and modes of up to some hundred thousand labels. Each was fitted at rank 16 on five cores of a quiet EPYC, with three seeds, in turns with `fe49e0b7`.

```sh
python benchmarks/search.py DIR CASE
```

| Case | `fe49e0b7`, s | `a43e1084`, s | Ratio (target: 0.4) | Share of its fit |
|---|---|---|---|---|
| `skewed-three` | 44 to 53 | 13.6 to 14.7 | 0.30 | 99.9% |
| `routes` | 31 to 35 | 14.5 to 14.7 | **0.44** | 99.2% |
| `three-large` | 34 to 43 | 19.3 to 20.1 | **0.48** | 99.9% |
| `skewed-four` | 33 to 42 | 18.4 to 19.3 | **0.54** | 100% |
| `skewed-three` under `gaussian` | 42 to 48, in 7.9 GB | 13.2 to 13.8, in **3.2 GB** (target: 2.5) | 0.31 | 100% |

On 32 nodes with links of 1 Gbit/s, a block holds and exchanges only the rows that it touches. These are three runs each, in turns.

```sh
python benchmarks/wide_tensors.py DIR --shape 870000 260000 324000 --rows 32000000 --power 1.2
python benchmarks/wide.py DIR --nodes 32 --mbit 1000
```

| | `fe49e0b7` | `be64e790` | Target for the ratio |
|---|---|---|---|
| Sent in training, GB | 10.6 to 10.9 | 4.5 to 4.7 | 0.45 |
| The median node's memory, MB | 490 to 492 | **268 to 282** | 0.5 |
| The whole fit, s | 81.2 to 82.3 | 23.6 to 25.6 | |

A tensor of Amazon's shape was fitted once on 32 nodes, each with the load that it would have among 512. That took 75 s, in at most 1.5 GB a node. It has not run on 512. One of 40 million cards × 3 million routes × 168 hours, with 2.9 billion nonzeros, took **282 s** (target: 180) in 38 GB on 32 cores, once at `aa9438fa`. [The journal](touched-rows.md) has more.

### Against ALTO and SPLATT

The fastest programs that we know are ALTO's CP-APR for the Poisson loss, and SPLATT's ALS for the Gaussian. These are whole commands at rank 16 on four cores of a busy Xeon, at `a43e1084`, and one scorer judges all factors. The tensor is `skewed-three`, on which our search was developed. The peers read their own binary format and write no model. They have [the settings found earlier](large-modes.md), and were not tuned again.

```sh
python benchmarks/tensors.py skewed-three DIR --seed 5
python benchmarks/peer_programs.py DIR --rank 16 --alto PATH    # or --splatt PATH --iterations 50
```

| Loss | Program | Seconds | Fit | Memory, GB |
|---|---|---|---|---|
| `poisson` | ALTO, 100 iterations | 143.9 | 0.2269 | 2.1 |
| | elastic-cp | 12.9 | 0.2291 | 2.2 |
| `gaussian` | SPLATT, up to 50 iterations | 48.6, 58.8, 55.8 | 0.929 to 0.932 | 2.0 |
| | elastic-cp | 11.9, 11.9 | 0.940 | 2.5 |

The peers' times are until their own end. When they first came near that fit was not measured. GenTen and pyttb are [far slower](peers.md) than these two.

### The methods on a busy computer

**Where work can move, and under failures, it has shown no gain on `sync`.** These are the whole seconds of a fit of 101 million nonzeros from files, on eight machines of 0.45 of a core that share a busy computer. Each figure is one run, at `78d5c53f` or `b12e02b4`.

| Case | `elastic` | `sync` | `average` |
|---|---|---|---|
| Equal machines | 19, 22 | 21 | 33 |
| One at a fifth, from the start of training | 26, 24 | 23 | 39 |
| One at a twentieth | 27, 31 | 23 | |
| Three killed, 4 s apart | 29, 31 | 30 | |
| One replaced every 4 s in training | No end in 70 | No end in 70 | |

## The page at e7d4e815

These tables hold commits shortly before `94699a4e` against the release before it, and against their targets. The manual keeps only their latest figures.

### One machine

The input is eight weeks of 16 million cards, which is 2.2 billion raw taps. The targets were set for 3 billion. The dataset has no key. Raw files are read from the disk, and the dataset is left in the page cache.

```sh
python benchmarks/refresh.py DIR --riders 16000000 --refreshes 2    # each commit's own script
python benchmarks/questions.py DIR --command PATH_OF_ELASTIC_CP     # which restarts the cluster
python benchmarks/raw_taps.py FILES weeks --seed S
```

| Seconds | `fe49e0b7` | `d50402f8` | Ratio | Target |
|---|---|---|---|---|
| The refresh, twice in each run | 18.5, 18.8, 19.1, 19.6, 18.4, 18.9 | **12.2, 13.4, 15.5, 12.8, 11.8, 12.4** | **0.67** | A third |
| A cold fit of the files, with the cluster's start | 32.0, 33.4, 32.0 | **29.0, 31.1, 31.0** | **0.97** | A ratio of 0.7 |
| A cold fit of the stored weeks | 15.2, 15.2, 15.5 | **11.4, 12.7, 11.9** | **0.78** | A ratio of 0.6 |
| The same again at rank 16 | 11.5, 8.4, 8.5 | **7.0, 6.9, 7.0** | **0.83** | A ratio of 0.7 |
| Weekends only, rank 16 | 9.5, 9.4, 9.5 | **6.6, 7.1, 7.2** | **0.75** | A third |
| Students only, rank 16 | 9.3, 9.3, 9.7 | **5.8, 6.3, 6.4** | **0.68** | A third |
| Without riders: two weeks by fare, rank 8 | 10.2, 10.9, 10.3 | **4.4, 4.5, 4.8** | 0.44 | 3 s |
| Without riders: eight weeks by date, rank 8 | 31.8, 31.2, 31.4 | **3.6, 3.8, 4.0** | 0.12 | 3 s |
| A fit of one week, 272 million taps | 7.8, 8.1, 8.2 | 6.5, 6.6, 6.8 | 0.82 | |
| `changes` in the week after it | No such command | 2.5, 2.6, 2.7 | | 3 s |
| `anomalies` in the week after it | 4.2, 4.3, 4.5 | 2.4, 2.5, 2.7 | 0.58 | 3 s |
| `assign` of the week after it | 5.1, 5.2, 5.2 | **4.2, 4.4, 4.4** | 0.84 | 3 s |
| `verify` of the fitted week | 5.1, 5.0, 5.1 | **3.8, 4.2, 4.2** | 0.83 | 3 s |
| `inspect` of the dataset | 1.6, 1.5, 1.6 | 0.9, 1.1, 1.0 | 0.62 | |
| `status`, which is a command's own cost | 0.75, 0.71, 0.70 | 0.27, 0.29, 0.27 | 0.38 | 0.3 s |

The refreshes and the fits of the files converged with the generator's exact total, and the other fits had the same totals at both commits. The fit by date is **0.35%** below the release's, where the targets allow 0.3%. The others are within 0.3%.

Each week was generated once and copied to the disk, which then rested for 10 s before a refresh. [A slower disk](the-disks-queue.md) makes it longer. The newer script keeps last week's job, as the weekly schedule does, so that its riders' rows are used. [The journal](where-the-time-goes.md#one-machine) has the phases.

### Slow and lost machines

Eight machines of 0.45 of a core fit 101 million nonzeros from files, timed from the submission to convergence. Each machine is a network namespace, as [the journal](failures-before-the-first-step.md#among-eight) describes. Six such clusters ran side by side, on five cores each. The host was busy in the release's first run.

| Seconds | `fe49e0b7` | `4c6a947c` | Over its clean time | Target |
|---|---|---|---|---|
| Clean, twice in each run | 14.3 to 21.1, median 15.8 | 12.8 to 16.9, median 14.0 | | |
| One runs at a fifth: from the start | 23.0, 18.4, 20.3 | **20.6, 18.4, 17.9** | **1.31** | 1.3 |
| From the start, and it leads | 24.7, 22.1, 18.8 | **22.5, 20.4, 24.6** | **1.61** | 1.3 |
| From the search | 24.7, 22.5, 22.1 | **20.7, 20.7, 19.5** | **1.48** | 1.3 |
| From training | 24.9, 18.6, 18.0 | 18.0, 17.1, 17.2 | 1.23 | 1.3 |
| One runs at a twentieth: from the start | 42.0, 32.7, 31.0 | **37.2, 21.8, 26.3** | **1.88** | 1.3 |
| From the search | 20.6, 19.3, 21.2 | 17.0, 21.3, 17.9 | 1.28 | 1.3 |
| From training | 23.8, 19.9, 17.8 | **20.6, 18.7, 17.0** | **1.34** | 1.3 |
| From training, and it leads | 24.3, 19.2, 23.7 | **20.9, 20.2, 17.9** | **1.44** | 1.3 |

With one machine replaced every 4 s, [five runs of later commits](bugs/a-fit-has-no-end-under-frequent-kills.md) took 29 to 42 s, which is 2.3 to 3.0 times their clean time. The target is 3. With one every 10 s, `elastic` took 18.4 to 21.0 s and `sync` 18.4 to 21.9.

[The methods](../docs/convergence.md) ran side by side in the same way, at `d4ee07c5`. The release's single runs are in brackets.

| Seconds | `elastic` | `sync` | `average` | `elastic` over the best other | Target |
|---|---|---|---|---|---|
| Equal machines | 16.2, 15.6, 16.3 (20.3) | 16.3, 15.5, 17.1 (19.2) | 22.1, 21.5, 22.6 (24.3) | 0.99 | 1.05 |
| One at a twentieth, from training | 20.0, 16.9, 19.7 (20.2) | 21.8, 18.3, 19.8 (18.6) | 28.8, 24.8, 23.4 (29.9) | **0.99** | 0.5 |

### Many analysts

Clients ask small questions of one dataset, and every answer is checked. Four one-node machines, etcd and the clients have eight cores, and up to four such clusters ran side by side. The last row has all 32 cores. Each figure is one run, and no answer was wrong. [The journal](a-crowd-that-never-collapses.md) describes the load, and `many_clients` makes one of that kind.

```sh
python -m benchmarks.many_clients DIR load --clients 200 --seconds 75 [--kill leader] [--gateways 1 --stripped]
python -m benchmarks.many_clients DIR history --jobs 100000    # and --jobs 0 beside it
python benchmarks/one_dataset.py DIR --riders 14000000 --seed 2 --think 8 --weekly
```

| | `fe49e0b7` | Now | Commit | Target |
|---|---|---|---|---|
| Jobs a minute, with 10 and with 20 clients for 25 s | 156, 118 | 382, 403: 2.6 times | `258d4529` | Twice the release's |
| With 200 clients for 75 s, from their start | Not run | **317: 0.79 of the best** | `258d4529` | 0.9 of the best |
| The slowest 1% of those, over the median | Not run | 1.4, with no stall or refusal | `258d4529` | 2 |
| With the leader killed: the share of that rate; the longest pause | Not run | 0.88; 3.1 s | `258d4529` | 0.75; 5 s |
| 200 through one gateway, with four cores for all: the slowest 1% over the median | No gateway | 1.2 | `24e798c3` | 2 |
| 200 through two gateways, with a further core each: jobs a minute; that ratio | No gateway | **350**; 1.1 | `175d1c55` | 0.9 of the best; 2 |
| 200 submissions at once are accepted | 73 in 31 s | All in 1.9 s | `258d4529` | All in 3 s |
| After 100,000 deleted jobs: the idle leader's share of a core | Not run | 1.6% | `b72dd56f` | 3% |
| The rate then, over that of a cluster without them | Not run | 0.97 | `b72dd56f` | 0.95 |
| The slowest 1% of about 20 small jobs beside the weekly fit, over their time alone | 12.8 | **7.7** | `b72dd56f` | 3 |

### Several large modes

The first five cases have 30 million nonzeros, and modes of up to some hundred thousand labels. They were fitted side by side, at rank 16 on five cores each. Each figure is one run.

```sh
python benchmarks/search.py DIR CASE --seeds 2
python benchmarks/wide_tensors.py WIDE --shape 870000 260000 324000 --rows 32000000 --power 1.2
python benchmarks/wide.py WIDE --nodes 32 --mbit 1000
```

| Case | `fe49e0b7` | `258d4529` | Ratio | Share of its fit | Target |
|---|---|---|---|---|---|
| `skewed-three` | 29.7 s | 12.9 s | **0.44** | 100% | 0.4, at 99% |
| `routes` | 26.4 s | 10.3 s | 0.39 | 99.3% | 0.4, at 99% |
| `three-large` | 31.5 s | 16.5 s | **0.52** | 99.9% | 0.4, at 99% |
| `skewed-four` | 29.0 s | 15.2 s | **0.52** | 100% | 0.4, at 99% |
| `skewed-three-gaussian` | 38.8 s in 7.9 GB | 11.4 s in 2.4 GB | 0.29 | 100% | 35 s in 2.5 GB |
| `WIDE` on 32 nodes with links of 1 Gbit/s: sent in training | 10.6 to 10.9 GB | 4.5 GB | 0.42 | 99.9% | 0.45 |
| The median node's memory in training | 490 to 492 MB | 325 MB | **0.66** | | 0.5 |
| Beside ALTO and SPLATT | | [Not measured](earlier-figures.md#against-alto-and-splatt) | | | Half of SPLATT's time |
| 40 million cards × 3 million routes × 168 hours, on 32 cores | | [Not measured](earlier-figures.md#wide-tensors); it last **missed** | | | 180 s in 64 GB |

The release's figures for `WIDE` are of three runs on another VM.

A tensor of Amazon's shape, with 4.8 × 1.8 × 1.8 million labels and 1.65 billion nonzeros, took **156 s** on the 64 machines at `72b118c1`, in one run. The target is 120 s. No node passed 3.3 GB, and `verify` agreed after 192 s.

### Scale, memory and links

```sh
python benchmarks/raw_taps.py DIR 3m 30m --seed S
python benchmarks/refresh.py DIR --riders 16000000 --key --weeks 2
python benchmarks/job.py TIDY --cold --no-verify    # of `generate --kind neighbourhoods`
python benchmarks/bounded_memory.py DIR ample 4GB
python benchmarks/packed_nodes.py 1000; python benchmarks/idle_leader.py 1000
```

| | `fe49e0b7` | Now | Commit | Target |
|---|---|---|---|---|
| 3 million nonzeros on 8 cores: median and range of nine runs, s | 2.42 (2.10 to 2.73) | **2.46** (2.31 to 2.77) | `d4ee07c5` | No worse |
| 30 million | 3.28 (2.72 to 3.50) | 3.20 (2.77 to 3.57) | `d4ee07c5` | No worse |
| A keyed add of 272 million taps: the first week, s | 8.8, 9.2, 8.1 | 8.3, 8.2, 8.0 | `b72dd56f` | No worse |
| The second week, right after it | 17.7, 8.2, 11.5 | **16.8, 8.4, 13.6** | `b72dd56f` | No worse |
| A keyed refresh of two weeks, s | 18.0, 18.9, 20.8 | 15.7, 14.8, 13.7 | `b72dd56f` | |
| A stored row's bytes: without a key; with one | 6.22; 10.73 | 6.20; **10.78** | `d50402f8`; `b72dd56f` | No worse |
| 0.3 and 3 billion nonzeros, once, s | 6.7 and 25.3 | 6.3 and 22.3: 3.5 times | `b72dd56f` | 11 times |
| A year on 64 machines | | [Not measured](earlier-figures.md#raw-taps-on-separate-machines) | | Added in 240 s, fitted in 90 |
| 1.5 billion taps on 8 cores with `--memory 4GB`, once | Not run | 3.1 GB; 63.8 s against 41.2: **1.55 times** | `b72dd56f` | 4 GB; 1.5 times |
| Full links with queues of 5, 50 and 1,000 ms, once: the time over what the bytes need | Not run | **1.36**, 1.29, **1.34**; no stall | `b72dd56f` | 1.3; no stall |
| 1,000 nodes on one machine: all up after, s | 3.7, 4.0, 5.3 | 4.8, 3.9, 3.8 | `d4ee07c5` | 60 |
| Their median idle node, MB; the largest | 12; 30 | 13; **32** | `d4ee07c5` | 20 |
| Their idle leader's share of a core | 2.9 to 3.3% | 3.2 to 3.9% | `d4ee07c5` | 5% |

The small tensors' and the second week's differences are well within their spread. The full links are of 25 Mbit/s, between six machines of eight nodes that fit 15 million taps. They, the bounded memory and the 100,000 jobs ran side by side on eight cores each.

[Convergence](../docs/convergence.md) has the shortfalls, the audits of "converged", and the likeness of one week's components to the last. That a stall shows within 5 s is checked by [the fault tests](the-last-check-of-the-promises.md).
