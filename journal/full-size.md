# Full size: from one bottleneck to the next

3.01 billion nonzeros, rank 32, 32 nodes on one 32-core machine. The first two rows ran while the machine did other work, from the page
cache; the others ran on a quiet one, from the disk.

| Step | Seconds | Peak memory | What stood out |
|---|---|---|---|
| First run | 111 | About 80 GB, with the other work | Shuffle 32 s; 10 of 34 CPU minutes in the kernel of the OS |
| One heap, and fewer copies | 102 | 1.7 GB a node | Shuffle 19 s; 5 CPU minutes in the OS |
| Changes to the controller, among them a shorter search | 75 (`first-complete`: 94) | 57 GB (93) | Listing 8 s |
| 16 files described at once | 71 | 57 GB | Training 34 s, shuffle 18 s |

## The design avoided the expected bottlenecks

Saving 5.1 GB twice a version, and exporting it, were expected to decide the time. The final refit makes negligible entries exactly
zero and files are compressed, so the export is 1.6 GB, and saving and exporting take 6 s together. Exploring and reseeding run on a
sample, so only a few passes see all the data.

## Memory was the first real one

A node needed 0.85 GB for its block and held over 2 GB. The first guess was that received chunks were being kept. But two nodes with
blocks of the same size held 1.3 GB each, so the excess grew with the peers, not the data: each sender's chunk waited for the builder's
lock in a thread of its own, and each thread kept its own heap. Chunks now wait on the event loop, and a node has one heap for Python,
NumPy and Arrow. That also reuses warm pages, which is where the shuffle's time went. Pinned rows are let go after a save, and shards are
compressed where they lie. These went in together, so their shares are not known.

## Listing

Describing 837 files one after another took 0.8 s from the page cache and 8 s from the disk, which only the cold benchmark showed.
Sixteen at once take 2.7 s. The whole command's gain is within its spread.

## 512 nodes on one machine

The first try ran out of 125 GB at 3% of the shuffle, and the swamped cluster then lost its coordinator. Every node was reading two
bundles at once, which is right for a machine and wrong for a sixteenth of a core. Bundles in flight are now bounded by each host's memory, and
the run took 124 s and 83 GB with no false stall (commit `3668dc2`, the tensor of seed 0, once).

After fits gained their settling stage, one such run had not ended after 200 s, and the guess was that settling had slowed it. It had not.
The two commits ran alternately on the tensor of seed 7, with a line added to the controller to log each step's stage. Seeds 1, 2 and 3:

| | `3668dc2`, not recomputed | `4751d53`, verified |
|---|---|---|
| Whole command, s | 298, 442, 400 | 408, 363, 253 |
| Load, s | 74, 60, 51 | 60, 61, 52 |
| Explore, s | 71, 59, 74 | 37, 40, 30 |
| Search, s | 102, 126, 122 | 40, 72, 71 |
| Settle, s | | 81, 80, 63 |
| Train on all the data, s | 19, 23, 18 | 28, 28, 20 |
| In no phase, by the client's clock, s | 18, 160, 55 | 141, 2, 2 |
| Exchanges | 19, 23, 22 | 30, 36, 39 |
| Fit | 0.2314, 0.2325, 0.2323 | 0.2332, 0.2334, 0.2332 |
| Memory, GB | 88, 95, 95 | 99, 100, 104 |
| False stalls | 0, 0, 1 | 2, 3 or more, 2 |

Shorter exploring and searching pay for the settling, and the fit is better. The 124 s did not come back even on its own commit, where an
exchange now took 10 s against 5; the tensor and the host both differed. In one run of each commit, the VM's CPU counters miss about 65 s.

Two things are not explained. The time in no phase comes before training, and in the two worst runs with twice to four times the usual CPU time in
the OS. And the later commit has more false stalls, most of which name all 512 nodes at once, as if the coordinator had been the one held up.

## What is left

Training is half of the time, and the shuffle a quarter: 190 core-nanoseconds a row, against about 90 for reading and building alone. The
rest is sockets and page faults. The story goes on in [slow-disk.md](slow-disk.md), with a failure that this fast disk had hidden, and in
[512-machines.md](512-machines.md).

## After the search replaced exploring and settling

The aim was half the time of `55dcf9d` on the hard tensor. Commit `deffa8f` takes 0.72 of it cold and 0.75 warm, at a fit that is 4% higher, in 40 GB for 57.
docs/performance.md at 56597c8 has the phases. Those gains come from the new loader, search and training together, whose own entries have their shares.

One full-size block a core was profiled with `perf` and `benchmarks/spans.py`: 276 million nonzeros on 3 cores (Zen 5). The kernel's visits were 49% of all
processor time, sorting the blocks 5%, the gauges 4%, clearing fresh pages 4% and copies 2%. So the guess that page faults, copies and waits held the missing half
was wrong: without all of those, a fit would gain about a tenth. Within a visit, gathering rows and scattering counts were about 30% each.

| Change | By itself | Kept |
|---|---|---|
| Take entries that share their first and last rows as a run | Kernel, ns a nonzero with two inner steps: 12.3 to 10.0 with AVX-512, 12.6 to 9.2 with AVX2, on the hard kind, whose runs hold 19 entries | Yes |
| The same on every block | 14.9 to 18.3, and 14.6 to 19.5, on the stand-in, whose runs hold 1.1 entries and end unpredictably | No: a block's first 4,096 entries choose the loop |
| `np.full` for `np.repeat` in the first private rows | 20 ms to 26. The 0.6 s before the first period lies elsewhere, and was not found | No |
| Sorted draws in the hard generator | The search of its table had been 34% of the processor time. Not timed by itself | Yes |

The kernel's figures are the least of seven passes over 3 million nonzeros, on a busy machine. The runs' gain on a whole fit was not measured by itself.
They help only where riders keep to few stations and one fare, which the hard generator assumes; the threshold of 8 lies between the two kinds and was not tuned.

The generator's threads do not fill 32 cores: installing and making one week in one process took 340 s. Installing and making two weeks, by 32 processes with `--part` and with the sorted draws, took 292 s.

A fresh VM misleads. Its first full-size fit spent 16.4 s in the shuffle, with 12 of 32 cores in the OS, where later ones take 11 to 12 s. The host probably
maps each page at its first touch, so the comparison wrote 100 GB once before its first run.

What is left, cold: 9 passes at the kernel's speed (20 s), the search (11 s), and loading (20 s), which is at twice its limit without the listing.
Half the old time needs fewer passes, or a search that runs during the load. Listing takes 3 to 5 s from the disk and 1 s from the page cache, and overlaps nothing.
On 8 cores the search is 2.4 s of 3.4, and the rest alone would just meet the target of 1.2 s.

## The figures of the release `55dcf9d`

These were taken on the stand-in, with exploring and settling, on a Zen 4. The throttled disk, the scaling with cores, the 512 packed nodes at full size and the
ratios to `first-complete` have not been measured since.

The machine is a VM with 32 vCPUs of an AMD EPYC (Zen 4) and 125 GB, running nothing else. Unless a table says otherwise:

- The commit is `8058d53`, installed with pip. `first-complete` is `32cd7d6`, and the two ran alternately.
- Fits have rank 32 and default settings. A time is the whole command's, from launch to exported files, with the cluster's start.
- A figure is the median of three runs, with `--seed` 1, 2 and 3. The range is in brackets.
- Each result converged, and `elastic-cp verify` recomputed it from the export.
- Memory is the peak of all processes together, without the page cache.
- Inputs come from `elastic-cp generate DIR --riders N --stations N --seed 7`, or from
  `python benchmarks/tensors.py KIND DIR --rows N --seed 7`. No default was tuned on that seed.

### Full size

40,000,000 riders and 12,000 stations: 3.01 billion nonzeros in 9.5 GB of Parquet, on all 32 cores, with the input dropped from
the page cache first. The targets are for a disk of 300 MB/s, which a cgroup imposed on every other run.

```sh
G=/sys/fs/cgroup/blkio/slow; mkdir $G; echo $$ > $G/cgroup.procs                       # as root, with cgroup v1
echo "254:0 300000000" | tee $G/blkio.throttle.{read,write}_bps_device                 # lsblk gives the disk's number
python benchmarks/job.py DIR --cold --scratch . -- --seed 1
```

| | 300 MB/s | Limit, computed | Unthrottled | Limit, computed |
|---|---|---|---|---|
| Disk reads, writes (`dd bs=8M`, direct I/O) | 304, 304 MB/s | | 2.9, 2.0 GB/s | |
| List, read and shuffle | 33 s (33–37) | 31 s to read | 20 s (19–21) | 3 s to read |
| Labels and blocks | 8.1 s (7.8–8.3) | | 7.0 s (7.0–7.5) | |
| Train | 33 s (30–34) | 2.4 s a pass | 30 s (29–34) | 2.4 s a pass |
| Save the last version | 23 s (23–23) | 33 s for all versions | 3.8 s (3.8–4.0) | 7 s for all versions |
| Export 1.67 GB | 7.3 s (7.2–7.5) | 5.5 s | 2.1 s (1.9–2.1) | 0.8 s |
| **Whole command** (target: 300 s) | **111 s** (109–111) | 70 s of disk time | **65 s** (64–72) | 11 s of disk time |
| **Memory** (target: 64 GB) | **61 GB** (61–61) | | **56 GB** (56–57) | |
| Written (commit `7d0ce1d`) | 11.4 GB (11.4–11.9) | | 15.3 GB | |
| Exchanges | 30 (29–36) | | 30 (29–36) | |
| Fit | 0.2330 (0.2329–0.2331) | | 0.2330 (0.2329–0.2331) | |
| `first-complete`, not recomputed | 244 s (203–247), 92–103 GB, at another time | | 96 s (91–97), 91–95 GB, a fit of 0.2334 | |
| Times `first-complete` | 0.45 | | 0.68 | |

A disk's limit is bytes over its speed. Earlier versions are written during training. A pass is all the nonzeros at the
[kernel's](poisson-kernel.md) 25 ns each, on 32 cores; exploring uses a sample, and the full passes were not counted.
No run reported a failure, where `first-complete` reported 2 to 4 false ones a run on the slow disk. [journal/slow-disk.md](slow-disk.md) has the cause.

`elastic-cp verify` takes 105 to 109 s and 8 CPU minutes at this size, without the throttle (commit `7d0ce1d`).

#### Against `sync`

One run each, with `--seed 1`, on commit `8fe5d30` and the unthrottled disk:

| Method | Seconds | Training | Saving the last version | Exchanges | Fit |
|---|---|---|---|---|---|
| `elastic` | 85 | 34 | 13 | 29 | 0.2331 |
| `--method sync --time-limit 420` | 433, **stopped before it converged** | 397 | 3.6 | 96 | 0.2294 |

The shortfall is −1.6%, against where `sync` stopped. `sync` had a fit of 0.2280 after 28 s of training, and 0.2292 after 179 s. It settles over all the data,
at 5 s an exchange. This `elastic` run is slower than the three above, of which the last save explains 9 s.

#### With 512 nodes on the 32 cores

`--nodes 512` gives blocks the size of a real cluster's, and each node a sixteenth of a core. Commit `4751d53`:

| Seed | Whole command | Load | Train | Export | Exchanges | Fit | Memory | False stalls |
|---|---|---|---|---|---|---|---|---|
| 1 | 408 s | 60 s | 187 s | 4.1 s | 30 | 0.2332 | 99 GB | 2 |
| 2 | 363 s | 61 s | 222 s | 3.8 s | 36 | 0.2334 | 100 GB | 3 or more |
| 3 | 253 s | 52 s | 186 s | 2.2 s | 39 | 0.2332 | 104 GB | 2 |

That is four to six times as long as with the default 32 nodes. The stalls that were timed lasted 3 s at most. With seed 1, **140 s passed before training that no phase accounts for**; the cause is not known. With seed 2, the VM's
CPU counters miss 63 s of the wall time, as if its host had paused it. [An earlier section](#512-nodes-on-one-machine) has the stages.

### On 8 cores

Commit `8fe5d30`, on a quiet host.

```sh
taskset -c 0-7 python benchmarks/job.py DIR -- --seed 1
```

| Input | Seconds | Times `first-complete` | Memory, GB | Times `first-complete` | Fit |
|---|---|---|---|---|---|
| 3 million nonzeros (40,000 × 1,200; target: 5 s) | 2.3 (2.1–2.5) | 0.94 | 0.56 | 0.57 | 0.2944 in all three |
| 30 million (400,000 × 1,200; target: 15 s) | 4.2 (3.8–4.8) | 1.04 | 2.0 | 0.71 | 0.2929 (0.2928–0.2929) |
| 300 million (4,000,000 × 1,200) | 15.3 (15.2–16.9) | 0.95 | 6.4 | 0.71 | 0.2925 (0.2925–0.2926) |
| 100 million raw taps with text ids | 9.3 (8.9–10.7) | 0.91 | 4.7 | 0.69 | 0.2922 (0.2922–0.2925) |
| `three-large`, 3 million | 6.6 (6.0–6.8) | 1.11 | 0.97 | 0.70 | 0.1732 (0.1724–0.1735) |
| `signed`, 3 million, `--loss gaussian` | 2.8 (2.4–2.9) | **1.56** | 0.57 | 0.58 | 0.722 (0.722–0.724) |
| `binary`, 3 million, `--loss bernoulli-odds` | 5.8 (4.9–6.9) | 0.05 | 0.61 | | 0.2963 (0.2961–0.2978) |

The taps are `tensors.py taps --rows 97100000`, fitted with `--modes card,station,time:hour-of-week,fare`. On `binary`, `first-complete` ran twice, at
another time, and took 94 and 147 s. No result of `first-complete` in this table was recomputed.

The two commits' times overlap in the first five rows. Fits [settle](../docs/algorithm.md), which those of `first-complete` do not. `signed` takes
longer for it, and reaches a better fit: `first-complete` stops at 0.696 (0.692–0.699).

Ten times the data takes 1.8 and then 3.7 times the time, and 3.5 and then 3.2 times the memory. The target is 11.

### Scaling with cores

![Strong and weak scaling](plots/scaling.png)

```sh
python benchmarks/scaling.py measure DIR --seed 1 >> runs.csv && python benchmarks/scaling.py plot runs.csv scaling.png
```

Each point is three runs of commit `4751d53` on a quiet host, listed in [plots/scaling.csv](plots/scaling.csv).
With the same data a core, the time is 4 to 9 s from 1 to 32 cores. The work is not constant along either curve, since the job chooses its own sample and periods.

The 30 million nonzeros above take 17.8 s (17.4–19.5) on 1 core, and 5.9 s (5.6–6.2) on 32, for which they are too few.
`first-complete` was measured only on 8.

### Many nodes packed on one machine

The 30 million nonzeros, with one block on every node. `first-complete` was not measured.

```sh
python benchmarks/packed_nodes.py 512 1000 --input DIR --seed 1
```

| Nodes | 512 | 1,000 | Target at 1,000 |
|---|---|---|---|
| All joined after | 1.7 s (1.6–1.8) | 3.1 s (3.0–3.4) | 60 s |
| Private memory of an idle node: median, largest | 8, 11 MB | 8, 13 MB | 20 MB |
| Cores that the idle cluster uses | 0.4 | 0.7 | |
| From submission to convergence | 19.4 s (18.4–19.6) | 43.9 s (35.2–50.4) | |
| Exchanges | 49 (43–50) | 59 (46–68) | |
| Fit | 0.2929 (0.2928–0.2929) | 0.2928 (0.2928–0.2929) | Converges |
| Cores that the coordinator's process uses meanwhile | 0.45 (0.45–0.47) | 0.48 (0.48–**0.50**) | Under 0.5 |
| Requests, all nodes | 1,386,000 | 3,295,000 | |
| Requests to the coordinator's process | 38,000 | 103,000 | |
| Open sockets and files at the end, all nodes | 52,000 | 114,000 | |
| The most on one node | 1,600 | 3,300 | |
| Stalls or failures reported, in all runs | 0 | 0 | |

The coordinator's process also works a block, which is counted, and it competes with the other nodes for the cores. With 64 and 256 nodes it used
0.61 and 0.51 cores (commit `19f30b2`, one run each).

### Where the fit falls short

Runs end at different optima. These are the worst of the three seeds above, against the best fit that any commit has reached on the input:

| Run | Worst fit | Best seen | Below it |
|---|---|---|---|
| 30 million on 1 core | 0.2921 | 0.2929 | 0.3% |
| 30 million on 8 or 32 cores, or on 512 or 1,000 packed nodes | 0.2928 | 0.2929 | 0.0% |
| 300 million on 8 cores | 0.2925 | 0.2926 | 0.0% |
| Full size on 32 cores | 0.2329 | 0.2335 | 0.3% |
| `binary` | 0.2961 | 0.2979 | 0.6% |
| `three-large` | 0.1724 | 0.1736 | 0.7% |

[losses.md](../docs/losses.md) has the other losses. These gaps are not shortfalls
against `sync`; [convergence.md](../docs/convergence.md) has those.

### At a rank far above the data's own

Spare components keep trading counts, so [settling](../docs/algorithm.md) takes most of the time. These are the 30 million nonzeros of seed 0 on 8 cores of a
busy machine, at commit `8fe5d30`, in one run each, not recomputed.

| Rank | Seconds | Of which settling | Settling passes | Fit |
|---|---|---|---|---|
| 128 | 51 | 37 | 91 | 0.3715 |
| 256 | **Stopped by `--time-limit 150`** | 128 | 84, and not done | 0.3912 |

With 100 nodes on 12 cores, no pair of the failure benchmark at rank 256 had ended after 450 s (three pairs, commit `4751d53`).
