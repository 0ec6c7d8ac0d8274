# Where the refresh's time goes at full size

## The question

On [70 machines](the-refresh-on-separate-machines.md) the refresh mostly waited. But the leader's work, the depth of the trees, the slowest of all machines and the client's link all grow with the cluster, and no smaller run shows which of them counts at 512. So, before choosing what to speed up: at full size, when do half, nine tenths and all of the machines end each phase, what do they do until then, and why are the last ones last?

Only the full size answers that. It is rehearsed on eight machines.

## The method

`benchmarks/separate_machines.py --traces` ran the jobs on 499 one-core VMs (AMD EPYC, some without AVX-512), and a client of four cores. No more than 500 machines are to be had. Their network is tunnelled through their own cores. The window has 5.44 billion taps of 68 million cards, since a tenth of the 40 million are replaced each week. A week is 217 files, on as many machines. There is no shared storage, so the export goes through the client. Every total equalled the generator's.

`benchmarks/machine_use.py` recorded each machine's processor, link and disk ten times a second, and `benchmarks/time_table.py` laid those records beside the trace. Times are seconds since the submission. Shares are of the stage's machines, until nine tenths of them had ended it. A machine waits *for data* while it is idle within its own part, and *for others* before and after. The last column says by how many seconds the last hundredth differ from the median machine, and how their time for a pass compares with its: near 1 they had more work, and near 2 they are slower.

## The limit

| A worker's part of a refresh | Counted as | Seconds |
|---|---|---|
| Decoding 1.4 million new taps | 96 ns a tap, as DuckDB scans them | 0.13 |
| Moving 35 MB: the week once, two copies of its tiles, three exchanges | 21 ms a MB of kernel and tunnel, as measured below | 0.75 |
| Opening 11 million taps | The prototype's 4.4 ns a tap, doubled for these processors | 0.1 |
| Three passes | The median machine's 0.27 s | 0.8 |
| The command, and ten rounds of calls | | 0.4 |
| **Before the export,** if all machines were as quick as the median and none waited | | **2.2** |
| The export to shared storage | A node renders in 0.12 s | 0.2 |
| Or through one client | 1.85 GB, at the 300 MB/s of its best second | 6.2 |

So the limit here is **8.4 s**, of which three quarters are the client's link. It is an estimate from measured rates.

## The first table, at `657ee745`

Three refreshes took **36.2, 33.5 and 38.5 s**, four times the limit. A fourth took 42.3 under a profiler. `fe49e0b7` once took 32 on other such machines. This is the quickest:

| Stage | Nodes | From | Half | 90% | Last | Computing | Kernel | Tunnel, etcd | Disk | Stolen | For data | For others | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read and shuffle | 217 | 1.8 | 5.4 | 5.6 | 6.5 | 20% | 8% | 16% | 0% | 8% | 38% | 10% | began late 1.5, lost the core 0.8; passes ×1.3 |
| Write the week | 256 | 6.7 | 7.1 | 7.2 | 7.9 | 50% | 10% | 15% | 0% | 6% | 3% | 15% | computed 0.4, lost the core 0.2; passes ×2.0 |
| Open the window | 495 | 9.4 | 10.5 | 10.9 | 11.8 | 29% | 18% | 13% | 0% | 5% | 6% | 29% | computed 0.5, lost the core 0.6; passes ×1.6 |
| Labels and blocks | 495 | 11.8 | 13.3 | 13.3 | 13.8 | 12% | 2% | 10% | 0% | 3% | 65% | 7% | computed 0.4, lost the core 0.1; passes ×1.0 |
| Save the labels | 495 | 11.9 | 12.1 | 12.2 | 15.0 | 31% | 5% | 19% | 1% | 5% | 6% | 33% | began late 0.1, computed 1.2, lost the core 0.7, waited 0.3; passes ×1.9 |
| Search or warm check | 32 | 16.0 | 16.4 | 16.5 | 16.9 | 28% | 8% | 12% | 0% | 3% | 32% | 18% | computed 0.2, lost the core 0.3; passes ×1.8 |
| Pass 1 | 495 | 17.3 | 17.8 | 17.9 | 18.7 | 51% | 7% | 11% | 0% | 3% | 3% | 26% | began late 0.3, computed 0.2, lost the core 0.3; passes ×1.6 |
| Pass 2 | 495 | 19.1 | 19.4 | 19.5 | 20.6 | 56% | 3% | 9% | 0% | 2% | 4% | 26% | began late 0.2, computed 0.3, lost the core 0.3; passes ×2.2 |
| Pass 3 | 495 | 21.0 | 21.3 | 21.3 | 21.9 | 48% | 3% | 7% | 0% | 2% | 7% | 33% | began late 0.1, computed 0.1, lost the core 0.2; passes ×1.8 |
| Save and score | 495 | 21.9 | 22.4 | 22.4 | 22.7 | 15% | 7% | 18% | 0% | 5% | 36% | 19% | began late 0.1, waited 0.1; passes ×0.8 |
| Export | 496 | 23.8 | 27.5 | 30.5 | 31.2 | 3% | 1% | 5% | 0% | 1% | 2% | 88% | began late 3.7; passes ×1.1 |

The command began 1.3 s before the submission, and ended at 32.2. Between the rows, the leader alone worked.

**The machines mostly wait.** Of the 33.5 s, a worker computed for 3.0 s, spent 0.9 in the kernel and 2.5 in its tunnel (1.5 of that also when idle), lost 0.8 to its host, and was idle for 27.1. It never waited for its disk. So quicker kernels can gain 3 s at most.

| Where the 33.5 s go | Seconds | Cause |
|---|---|---|
| The export | 8.5 | The client's link, which averages 230 MB/s, and 2.6 s of handshakes on its one loop |
| The long tails, from 90% to the last | 7.1 | Mostly slower machines, whose hosts and tunnels also take their core. In saving the labels, about a dozen nodes have ten times the work, and everyone waits 1.2 s more for them. |
| Nothing but the command or the leader at work | 8.1 | Two listings, and rounds of calls that cost the leader 0.1 to 0.5 s each. It also read input and served tiles, with its core full. |
| Stages, up to their 90% | 9.8 | Only 217 machines read, and they wait for relays longer than they compute. Two thirds of "labels and blocks" is waiting for the owners of labels. |

The other jobs, once each: adding eight weeks 56.4 s; a cold fit of the dataset 35.5; a cold fit of the files 55.0, of which one machine's tail in the shuffle is 6.4; a question without riders 13.4.

**Our wrong guess.** We had put most of our work into the processor time of opening and training, and halved the first. At this size they are 2 s of 33. The 70 machines had warned of that, but had hidden the export, the tails and the leader, which all grow with the cluster.

This run cost 133 core-hours, with its rehearsal.

## The second question

Since then the refresh has lost its second epoch and most serial rounds, the slowest passes are cut, the export runs beside the save, questions send sparse cells, and a failure before the first step no longer cuts the grid anew. Only the simulator and loopback have seen these. What does each gain at full size, in turns with `fe49e0b7` on the same machines? What do eight failures cost there? And is the export bound by the client's link, as a bare transfer would show?

## The second table, at `060b946d`

These are other machines than the first table's, and all have AVX-512. Both clusters ran on them at once, each with three ledger hosts of its own, so each had 496 nodes. The jobs took turns. The idle cluster's leader and heartbeats still took some processor time from the busy one.

| Seconds of every run | `fe49e0b7` | `060b946d` | Target |
|---|---|---|---|
| The refresh | 40.2, 38.6, 35.7 | **25.5, 22.3, 24.6** | 11, and 3 more through a client |
| Of which the export | 13.6, 15.7, 14.4 | 8.1, 7.3, 6.6 | |
| Adding eight weeks | 54.8 | 34.7 | |
| A cold fit of the dataset | 33.7 | 23.0 | 13 + 3 |
| The same with eight failures | Not run | 37.1 | 8 more |
| A cold fit of the files | Not run | 40.3 | 23 + 3 |
| A question without riders; eight at once | Not run | 23.1; 24 to 39 | 6; 10 |

So the refresh takes 0.64 of the start's time, and 2.7 to 3.0 times the limit of 8.4 s. The two commits' totals were equal, and their fits within 0.02%. This is the quickest refresh. Labels and sums are now agreed while blocks still open, so those rows include that wait.

| Stage | Nodes | From | Half | 90% | Last | Computing | Kernel | Tunnel, etcd | Disk | Stolen | For data | For others | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read and shuffle | 217 | 1.3 | 3.4 | 4.1 | 5.0 | 28% | 11% | 22% | 0% | 11% | 10% | 18% | computed 0.6, lost the core 0.9; passes ×2.3 |
| Write the week | 492 | 5.3 | 5.5 | 5.7 | 6.3 | 30% | 12% | 26% | 0% | 8% | 4% | 20% | computed 0.2, lost the core 0.4; passes ×1.5 |
| Open the window | 492 | 6.6 | 7.1 | 7.5 | 8.4 | 38% | 19% | 12% | 0% | 4% | 2% | 25% | computed 0.8, lost the core 0.3; passes ×1.6 |
| Save labels and sums | 492 | 7.0 | 7.3 | 8.0 | 8.9 | 22% | 8% | 12% | 0% | 4% | 4% | 49% | computed 0.6, lost the core 0.4, waited 0.4; passes ×1.3 |
| Labels and blocks | 492 | 7.0 | 8.7 | 8.8 | 9.0 | 16% | 5% | 10% | 0% | 3% | 64% | 1% | computed 0.2, lost the core 0.2; passes ×1.1 |
| Search or warm check | 32 | 9.3 | 9.7 | 9.8 | 9.9 | 29% | 8% | 13% | 0% | 3% | 27% | 20% | computed 0.2, lost the core 0.1; passes ×1.3 |
| Pass 1 | 492 | 10.2 | 10.5 | 10.6 | 11.0 | 48% | 4% | 13% | 0% | 3% | 3% | 29% | computed 0.3, lost the core 0.2; passes ×1.7 |
| Pass 2 | 492 | 11.3 | 11.6 | 11.7 | 11.9 | 46% | 5% | 13% | 0% | 3% | 4% | 28% | began late 0.1, computed 0.2, lost the core 0.1; passes ×2.1 |
| Pass 3 | 492 | 12.2 | 12.4 | 12.4 | 12.6 | 45% | 5% | 13% | 0% | 2% | 7% | 27% | computed 0.1; passes ×1.8 |
| Save and score | 492 | 12.7 | 13.0 | 13.0 | 13.3 | 20% | 9% | 26% | 0% | 6% | 13% | 25% | computed 0.1, lost the core 0.1; passes ×2.1 |
| Export | 492 | 13.5 | 15.9 | 19.5 | 19.9 | 4% | 1% | 6% | 0% | 2% | 2% | 85% | began late 4.0, computed 0.1; passes ×1.4 |

The command began 1.0 s before the submission, and ended at 21.3. A worker computed for 2.6 s, spent 0.8 in the kernel and 2.2 in its tunnel and the other cluster, and was idle for 16.6.

| Seconds | First table | Second | What changed |
|---|---|---|---|
| The export | 8.5 | 7.8 | Little. Its rendering begins sooner, but the link is the same. |
| The long tails | 7.1 | 3.7 | [Sums go up a tree](fewer-rounds.md), and [the slowest passes are cut](the-slowest-machines.md). |
| Nothing but the command or the leader | 8.1 | 4.4 | [One epoch and one listing](fewer-rounds.md) |
| Stages, up to their 90% | 9.8 | 6.4 | Each node opens its own range, and labels are agreed meanwhile. |

The machines differ between the columns, so a part of each gain may be theirs: a pass takes 0.19 s here, and took 0.28.

## What stands in the way

| Obstacle | The measurement that shows it | What would remove it |
|---|---|---|
| **The client's link: 7.8 s** | The result has 1.8 GB. A bare TCP transfer of as much, from 50 machines at once, ran at 173 MB/s, which is slower than the export. | Shared storage, which these machines lack, so it is not measured. Otherwise fewer bytes a card. |
| **The week is read by 217 machines: 3.7 s** | They compute for 28% of it, and their kernel and tunnel take 33%. The other 275 only relay. | More and smaller files, or opening the old weeks on the idle machines meanwhile |
| **The slowest machines: 3.7 s** | In almost every stage, the last hundredth need 1.3 to 2.3 times as long for a pass. | Less work for machines that were slow last week |
| **The leader: 4.4 s** | 1.0 s pass before the submission, and 1.3 until the first read. Each later round costs it 0.1 to 0.4 s. | Coordinating in the tree |

**Failures.** An owner was killed 7 s into a cold fit, a worker paused for 30 s, the leader's node killed, and five machines killed for good, all within 7 s. That cost 14.1 s, against 22 at `fe49e0b7` on other machines. They came in the search: 2.1 s went to the first two, 4.6 to the takeover, and 8.5 to the new leader's recovery, in which nobody trained. The total was exact and the fit 0.29416.

**That result is not verified.** `verify` reached 32% in about 75 s, and began again. We had given it 110 s, which was a wrong guess from 26 s on 70 machines.

**The question got slower,** from 13.4 s to 23.1. The leader's core was full for 10 s before the job began to count, [probably in connecting to every holder](bugs/a-question-connected-to-every-holder.md). Without that it would have taken 12.5 s, of which 5.5 are 38 steps on 20 machines.

This run cost 178 core-hours, with its rehearsal.

## The third question

The last run left three things that only the full size can show. Does `verify` confirm a result of 68 million cards that was fitted under eight failures, now that all nodes sum at once? Did the remedies for questions work, which only simulated machines have seen? And does a tensor of Amazon's shape fit in 4 GB a node on about 512, where only a 16th of it has run? The same machines give the release's figures for the refresh, beside `fe49e0b7`.

## The third table, at `459a542b`

The method is the second run's, on other machines, some without AVX-512. Every total of eight weeks equalled the generator's, and the two commits' fits agree within 0.02%.

| Seconds of every run | `fe49e0b7` | `459a542b` |
|---|---|---|
| The refresh | 81.3, 59.2, 57.3 | 23.3, 23.2, 23.8 |
| Adding eight weeks | 71.8 | 33.5 |
| A cold fit of the dataset | 40.7 | 29.0, 23.0 |
| The same with eight failures | Not run | 47.5 |
| `verify` of that result | Not run | 24.5 |
| A cold fit of the files | Not run | 40.1 |
| A question without riders | 33.1 | 7.4, 7.0, 7.0 |
| Eight at once | Not run | 16.7 to 28.5 |

Our refresh is where it was, at 2.8 times the limit. `fe49e0b7` is much slower than in the second run, and its add alone takes 20 s. We did not find out why, so the ratio lies between 0.4 and 0.64. This is the second refresh:

| Stage | Nodes | From | Half | 90% | Last | Computing | Kernel | Tunnel, etcd | Disk | Stolen | For data | For others | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read and shuffle | 217 | 2.0 | 4.3 | 5.0 | 6.3 | 29% | 12% | 23% | 0% | 11% | 8% | 17% | computed 1.0, lost the core 0.9; passes ×1.4 |
| Write the week | 492 | 6.4 | 6.6 | 6.8 | 7.1 | 36% | 14% | 25% | 0% | 7% | 5% | 13% | computed 0.2, lost the core 0.2; passes ×1.3 |
| Open the window | 492 | 7.8 | 8.5 | 8.9 | 9.6 | 37% | 24% | 11% | 0% | 3% | 2% | 23% | computed 0.7, lost the core 0.3; passes ×1.3 |
| Save labels and sums | 492 | 8.3 | 8.7 | 9.2 | 10.0 | 25% | 13% | 13% | 0% | 4% | 4% | 41% | computed 0.5, lost the core 0.4, waited 0.4; passes ×1.1 |
| Labels and blocks | 492 | 8.3 | 9.9 | 9.9 | 10.2 | 17% | 8% | 11% | 0% | 3% | 60% | 1% | computed 0.2; passes ×0.9 |
| Search or warm check | 32 | 10.6 | 11.3 | 11.5 | 11.5 | 21% | 5% | 11% | 0% | 2% | 30% | 32% | waited 0.2; passes ×1.0 |
| Pass 1 | 492 | 11.8 | 12.2 | 12.3 | 12.7 | 62% | 4% | 12% | 0% | 2% | 2% | 18% | computed 0.2, lost the core 0.1; passes ×1.4 |
| Pass 2 | 492 | 12.9 | 13.2 | 13.3 | 13.5 | 59% | 6% | 13% | 0% | 2% | 2% | 17% | computed 0.1, lost the core 0.1; passes ×1.5 |
| Pass 3 | 492 | 13.6 | 13.9 | 13.9 | 14.1 | 58% | 4% | 12% | 0% | 2% | 6% | 18% | computed 0.1, lost the core 0.1; passes ×1.3 |
| Save and score | 492 | 14.2 | 14.4 | 14.4 | 14.7 | 21% | 11% | 27% | 0% | 7% | 14% | 20% | computed 0.1, lost the core 0.2; passes ×1.2 |
| Export | 492 | 14.7 | 17.2 | 20.3 | 20.8 | 4% | 1% | 6% | 0% | 1% | 2% | 86% | began late 2.1, lost the core 0.1, waited 1.3; passes ×1.2 |

The command began 1.2 s before the submission, and ended at 22.0. A worker computed for 2.9 s, and was idle for 17.2. The same four obstacles stand in the way.

**The three answers.**

- **The result with failures is verified.** `verify` agreed with its loss to 9e-10. But the failures cost 24.5 s, where they had cost 14.1. They came later in the fit this time. The takeover took 6 s and the recovery 9, and then a machine at 22% of the others' speed cost one more epoch of 4 s.
- **A question takes 7 s,** from 23. Eight at once are still bound by the leader.
- **Amazon's shape failed.** It loaded in 52 s. After the search, [the three holders of its winner](bugs/the-search-s-winner-killed-its-holders.md) grew to 3.4 GB and were killed, and the job gave up after two minutes. No other node passed 1.5 GB. **Our wrong guess** was that 32 nodes with a 16th of the entries stood for this, since their blocks were as large.

This run cost 231 core-hours, with its rehearsal.

## The shipped schedule, with its key, at `94699a4e`

A model-run check ran `deploy/weekly-fit` for six weeks on 512 nodes: 64 VMs of 8 cores and 32 GB, with a client of 8 cores and no shared storage. A week had 343 files, in which 1% of the rows came late, 0.5% twice and 0.5% corrected. Every day's taps, stations and fares equalled the generator's. Each figure is one run.

| Week | Faults | `refresh`, s | `report`, s |
|---|---|---|---|
| 1, of eight weeks and cold | None | 87.9 | 16.7 |
| 2 | None | 28.0 | 11.5 |
| 3 | All machines lose power a second after the add's commit | 46.4 | 10.4 |
| 4 | Two lose power, eight are cut off for 20 s, and one is paused for 30 s | 126.6 | 10.0 |
| 5 | Three lose power for three minutes, and the command is run again | 69.6 | 12.5 |
| 6 | None, but 2,600 files were being moved | 31.1 | 11.8 |

In week 2, the shuffle ended at 8.2 s, the write at 11.7, the opening at 15.2, the warm check at 17.0, six passes at 21.4, the save at 22.7 and the export at 26.1. The median node computed for 3.4 s and the export took 3.9, so **the limit was about 7.3 s**. Tails took 5 s, and for 3.4 s hardly anyone but the leader worked.

## The fourth question

The run-time checks and the center's closing step have only run on one machine. At full size, with the key that we ship: do they raise a false alarm, and do they cost more than 3%? And what exactly do the leader and the client compute while all others wait? A model-run check of `94699a4e` had only processor times, so this run also profiles them. Both grow with the nodes and the files, and a tunnelled network cannot be had on one machine. 64 machines of 8 cores are the fewest that run 512 nodes. Four rehearse it.

## The fourth table, at `c34cfd08`

The method is that check's, on other machines, through `separate_machines.py --key`. `true_totals.py` found all seven refreshes exact, two of them under failures, and no check raised a false alarm. Clean refreshes took 22.3 and 19.3 s, and 25.8 under the profiler. `report` took 14.7. The run-time checks' cost was lost in that spread, so `94699a4e` did not run beside it. This is the quickest:

| Stage | Nodes | From | Half | 90% | Last | Computing | For data | For others | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read and shuffle | 512 | 1.1 | 3.5 | 4.0 | 4.2 | 36% | 46% | 18% | computed 0.5, waited 0.2; passes ×1.1 |
| Write the week | 508 | 4.3 | 5.0 | 5.3 | 6.1 | 45% | 21% | 35% | computed 0.3, waited 0.7; passes ×1.2 |
| Open the window | 508 | 7.0 | 7.6 | 7.9 | 9.2 | 58% | 8% | 33% | computed 0.4, waited 1.0; passes ×1.1 |
| Save labels and sums | 508 | 7.6 | 7.8 | 8.3 | 9.6 | 20% | 12% | 69% | computed 0.5, waited 1.2; passes ×1.2 |
| Labels and blocks | 508 | 7.6 | 9.5 | 9.5 | 9.6 | 15% | 81% | 4% | began late 0.1, computed 0.5; passes ×1.1 |
| Search or warm check | 32 | 9.9 | 10.2 | 10.3 | 10.3 | 33% | 27% | 40% | waited 0.1; passes ×1.2 |
| Pass 1 | 508 | 10.5 | 10.7 | 10.8 | 11.1 | 53% | 4% | 43% | began late 0.1, computed 0.1, waited 0.2; passes ×1.1 |
| Pass 2 | 508 | 11.2 | 11.4 | 11.5 | 11.7 | 52% | 4% | 44% | waited 0.2; passes ×1.2 |
| Pass 3 | 508 | 11.8 | 11.9 | 11.9 | 12.0 | 1% | 1% | 98% | began late 0.1; passes ×1.2 |
| Pass 4 | 508 | 12.2 | 12.4 | 12.4 | 12.6 | 41% | 5% | 54% | computed 0.1, waited 0.2; passes ×1.0 |
| Save and score | 508 | 12.6 | 12.9 | 13.1 | 13.3 | 17% | 39% | 44% | computed 0.1, waited 0.3; passes ×1.2 |
| Export | 508 | 13.1 | 14.7 | 17.0 | 17.3 | 2% | 2% | 96% | began late 1.8, waited 0.8; passes ×1.0 |

The command ran from -1.1 to 18.2. The third "pass" is the closing step, which only exchanges, and takes 0.4 s.

- **The export is 5.6 s of the 19.3.** The client receives 1.72 GB at 360 MB/s with one core busy, and its link is idle for the first 14 s.
- **The tails are about 5 s.** The shuffle's bytes have moved by 2.5 s, and it ends at 4.2. Half of the nodes have opened their blocks at 7.6 s, and all wait until 9.5 for a few that fetch their files.
- **Only the command or the leader works** for 2.2 s at the start, and 0.9 s after the write.
- **Failures cost far more than their share.** One machine that was killed in the add made it 39.3 s, and in training 29.2. Eight failures took a cold fit from 17.0 or 20.2 s to 43.2, of which 17 passed between the takeover and the next load.

**What failed.** We guessed that the shuffle was held back by our own budget for large messages, and ran it with a queue of 250 ms for 25. Two refreshes then took 27.9 and 29.3 s. They came right after a restart of all nodes, so that shows no gain, and not surely a loss. A bare transfer between all machines measured nothing, since our script did not start them together.

This run cost 121 core-hours, with its rehearsal.

## The fifth question

Stages now overlap, a shuffle and an exchange go through each machine's own nodes, labels reach the client during training, and a failure keeps the survivors' work. One machine has no tunnels and no slow hosts, so it cannot show what those gain. What does the refresh take now, in turns with `94699a4e` on the same machines, and what is left? What does a lost machine cost in each phase? And does a tensor of Amazon's shape, which has been rehearsed with as many owners, fit in 4 GB a node?

## The fifth table, at `72b118c1`

Both clusters ran on the same 64 machines, and took turns. Every refresh was exact. **The new code was slower:** 31.6, 27.4 and 30.8 s, against 24.7, 26.1 and 27.8. This is its quickest. Its row of the opening lacks what nodes had opened ahead.

| Stage | Nodes | From | Half | 90% | Last | Computing | For data | For others | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read and shuffle | 511 | 1.5 | 4.3 | 4.7 | 7.5 | 37% | 45% | 18% | computed 0.7, waited 2.6; passes ×2.4 |
| Write the week | 508 | 7.6 | 8.1 | 8.6 | 12.1 | 42% | 14% | 44% | computed 0.9, waited 2.5; passes ×2.2 |
| Open the window | 508 | 13.0 | 13.0 | 13.0 | 13.9 | 6% | 2% | 92% | computed 0.2, waited 0.1; passes ×1.5 |
| Labels and blocks | 508 | 13.0 | 14.1 | 14.2 | 14.4 | 22% | 73% | 5% | computed 0.3; passes ×2.1 |
| Save labels and sums | 508 | 13.0 | 13.2 | 13.5 | 14.6 | 24% | 15% | 60% | computed 0.4, waited 0.6; passes ×1.3 |
| Search or warm check | 32 | 14.7 | 14.8 | 14.9 | 15.0 | 40% | 2% | 57% | waited 0.1; passes ×2.6 |
| Pass 1 | 508 | 15.0 | 15.4 | 15.6 | 15.8 | 55% | 5% | 40% | began late 0.1, waited 0.3; passes ×2.1 |
| Pass 2 | 508 | 16.1 | 16.4 | 16.5 | 17.6 | 60% | 5% | 35% | computed 0.4, waited 0.7; passes ×2.3 |
| Pass 3 | 508 | 17.9 | 18.0 | 18.1 | 18.9 | 48% | 4% | 48% | computed 0.2, waited 0.6; passes ×2.2 |
| Save and score | 508 | 19.0 | 19.6 | 19.7 | 20.7 | 15% | 66% | 19% | computed 0.3, waited 0.6; passes ×2.2 |
| Export | 508 | 19.9 | 22.1 | 25.1 | 25.3 | 2% | 3% | 95% | began late 3.3, waited 0.1; passes ×1.1 |

The median node was quicker in the shuffle and the write, and that did not help.

| Cause | Evidence | What was done |
|---|---|---|
| One machine ran at 37 to 40% of the others' speed, and is last in every stage. | `94699a4e` had named it slow in its first add. The new code's trials passed it, by the same bound of 40%, until the third refresh. | Nothing. The verdict near the bound is chance. |
| Once it was left out, one machine read all its files. | The shuffle ended at 11.8 s, and at 6.7 elsewhere. | [Several machines borrow them.](the-first-half-of-a-keyed-refresh.md) |
| The add then kept 508 ranges and the fit cut 500. | No node had a head start. | [Both keep 508.](a-head-start-for-the-window.md) |
| The export took 5.3 to 6.7 s, for 4.3. | The client spent a core in the kernel. | [It had kept every file.](bugs/the-export-kept-every-file-in-memory.md) |
| Sums by machine made an owner's collecting two to three times slower. | The trace | [Only wide tensors use them.](three-steps-a-week.md) |

**Our wrong guess.** Each change had been timed on one machine or in the simulator, where all nodes are equally quick. They shortened the median node's path, but the job's time is the slowest machine's.

A machine that was killed in the shuffle made a refresh 33.7 s. Eight failures took a cold fit from 24.8 s to 55.4, of which [one slow holder](a-failure-at-full-size.md#eight-failures-again-one-slow-holder) cost 17.

**Amazon's shape ran to its end.** Its 1.65 billion nonzeros converged and were exported in 156 s, with the exact total. The load took 35 s, a move off a slow machine 18, and each of six exchanges about 13. The job chose 63 blocks, one a machine, so most cores did no training. The largest node had 3.3 GB and the median 0.8, also counting the refreshes before. `verify` agreed to 3e-13, in 192 s.

This run cost 250 core-hours.

## The sixth question

That run showed three faults of the new code that only the full size has: the client kept every file, one machine borrowed all of a slow one's input, and a refresh without one machine had no head start. With those mended, what is the ratio to `94699a4e`, and what do failures cost? And what is it on 500 machines of one core, which have no neighbours to add up with?

## The sixth table, at `fd0a45b5`

The method is the same, on other machines, with 10 s of rest before each refresh. Their times for writing the input differed by 2.2 times, and neither cluster left one out. Every refresh was exact on each of its 56 days, and the fits agree within 0.01%.

| Seconds of every run | `94699a4e` | `fd0a45b5` | Ratio of medians | Target |
|---|---|---|---|---|
| The keyed refresh | 27.8, 23.0, 21.9 | 22.1, 21.2, 20.2 | **0.92**, and 0.79 of the worst | 0.5 |
| `report` | 13.1 | 3.3, 3.2, 3.2 | 0.25 | **3 s** |
| Adding eight weeks | 61.6 | 47.1 | 0.76 | |
| A cold fit of the dataset | 21.0 | 23.5 | **1.12** | At most 1.1 |

The ranges overlap, so three runs do not show the refresh's gain for sure. Later, with no other cluster beside it, the new code took 19.3 s for a refresh and 20.4 for a cold fit. This is the third refresh:

| Stage | Nodes | From | Half | 90% | Last | Computing | For data | For others | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read and shuffle | 511 | 1.5 | 3.3 | 4.1 | 5.9 | 41% | 30% | 29% | computed 0.8, waited 1.8; passes ×1.8 |
| Write the week | 508 | 6.0 | 6.6 | 7.2 | 8.5 | 44% | 13% | 43% | computed 0.6, waited 0.9; passes ×1.6 |
| Open the window | 508 | 6.3 | 9.1 | 9.1 | 10.8 | 29% | 55% | 16% | began late 1.2, computed 0.5; passes ×1.6 |
| Labels and blocks | 508 | 9.1 | 11.1 | 11.2 | 11.3 | 13% | 84% | 2% | computed 0.5; passes ×1.2 |
| Save labels and sums | 508 | 9.2 | 9.3 | 9.6 | 11.4 | 26% | 16% | 58% | computed 0.5, waited 1.4; passes ×1.1 |
| Search or warm check | 32 | 11.5 | 11.6 | 11.6 | 11.7 | 60% | 1% | 40% | computed 0.1; passes ×1.1 |
| Pass 1 | 508 | 11.7 | 12.1 | 12.3 | 12.4 | 53% | 4% | 42% | began late 0.1, waited 0.2; passes ×1.4 |
| Pass 2 | 508 | 12.6 | 12.9 | 13.0 | 13.5 | 56% | 5% | 39% | began late 0.1, computed 0.2, waited 0.3; passes ×1.8 |
| Pass 3 | 508 | 13.6 | 13.8 | 13.9 | 14.3 | 55% | 4% | 41% | began late 0.1, computed 0.2, waited 0.2; passes ×1.7 |
| Save and score | 508 | 14.4 | 14.6 | 14.8 | 15.2 | 27% | 36% | 38% | began late 0.1, computed 0.1, waited 0.3; passes ×1.6 |
| Export | 508 | 15.1 | 16.7 | 18.5 | 18.8 | 3% | 3% | 94% | began late 2.4; passes ×1.0 |

The command ran from -0.9 to 19.4. The median machine's cores each worked for 4.6 s, and the client received 1.18 GB after the last pass, which is 3 s at its best rate. So **the limit is about 7.5 s**, and the refresh took 2.7 times that. The opening's row now begins with the head start, and counts the wait for the commit as waiting for data.

**What each change gained** is read from this run and the third of `94699a4e`. They were not switched on one at a time at this size.

| Seconds | `94699a4e` | Now | The change |
|---|---|---|---|
| Until half of the nodes have shuffled | 4.4 | 3.3 | [A row crosses the network once.](the-first-half-of-a-keyed-refresh.md) |
| Until the last has | 5.9 | 5.9 | |
| From there to the last write | 2.6 | 2.6 | |
| From there to the first pass | 4.4 | 3.2 | [The head start, and the warm check beside the layout](a-head-start-for-the-window.md) |
| From there to the last save | 3.0 | 3.5 | [The last pass closes the center](three-steps-a-week.md), and waits for every block. |
| From there to the command's end | 5.0 | 4.2 | [Labels travel during training.](labels-before-the-end.md) |

**Failures,** once each at `fef45f4b`, beside those 19.3 and 20.4 s. Each result was exact by day, station and fare. The first also passed `verify`, to 7e-10.

| | Seconds | More than without | At `c34cfd08`, on other machines | Target |
|---|---|---|---|---|
| A machine is killed late in a refresh's add | 26.3 | **7.0** | 17 to 20 | 4 |
| In its training | 23.6 | **4.3** | 7 to 10 | 4 |
| Eight failures in a cold fit, the leader's among them | 37.4 | **17.0** | 23 to 26 | 10 |

Machines were killed by a signal, so their peers knew at once. A silent loss takes longer to notice. This run cost 135 core-hours.

## On 493 machines of one core, at `92925616`

Without a key, as in the third run. Each cluster had three ledger hosts of its own, and the client had four cores. Every refresh was exact by day, station and fare.

| Seconds of every run | `94699a4e` | `92925616` | Ratio of medians | Target |
|---|---|---|---|---|
| The refresh | 30.0, 26.3, 24.5 | 31.2, 24.7, 23.2 | **0.94**, and 1.04 of the worst | 0.65 |
| Of which after the job's end | 11.4, 9.0, 7.1 | 13.7, 6.5, 3.7 | | |
| Adding eight weeks | 61.4 | 62.9 | 1.02 | |
| A cold fit of the dataset | 24.4 | 33.7 | **1.38** | At most 1.1 |

So no gain is shown. Up to the last save the new code was no quicker: 16.4 s against 15.8 in the third pair. The export's time varied by over three times, and fell for both from run to run. It explains the cold fit, whose export took 16.7 s against 4.3 while its load and fit took 15.5 against 16.4. We did not record the client's use, and do not know why. The client now holds up to twice as many files at once, which is a suspect.

| Stage | Nodes | From | Half | 90% | Last | Computing | For data | For others | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read and shuffle | 217 | 1.6 | 4.6 | 4.8 | 7.1 | 43% | 49% | 8% | computed 1.2, waited 0.8; passes ×2.8 |
| Write the week | 492 | 7.1 | 7.3 | 7.6 | 8.6 | 28% | 9% | 63% | computed 0.3, waited 0.7; passes ×2.3 |
| Open the window | 492 | 7.2 | 9.1 | 9.1 | 11.3 | 31% | 59% | 9% | began late 0.9, computed 0.8; passes ×3.4 |
| Labels and blocks | 492 | 9.1 | 11.6 | 11.7 | 11.8 | 11% | 85% | 4% | computed 0.6; passes ×2.0 |
| Save labels and sums | 492 | 9.1 | 9.3 | 9.7 | 11.8 | 16% | 14% | 69% | computed 0.6, waited 1.7; passes ×1.6 |
| Search or warm check | 32 | 12.0 | 12.1 | 12.1 | 12.2 | 41% | 4% | 56% | computed 0.1; passes ×1.8 |
| Pass 1 | 492 | 12.4 | 12.8 | 13.0 | 13.1 | 47% | 6% | 47% | began late 0.1, computed 0.1, waited 0.1; passes ×1.8 |
| Pass 2 | 492 | 13.3 | 13.7 | 13.8 | 14.6 | 49% | 6% | 45% | computed 0.6, waited 0.2; passes ×3.4 |
| Pass 3 | 492 | 14.9 | 15.1 | 15.2 | 15.6 | 43% | 4% | 52% | began late 0.1, computed 0.1, waited 0.2; passes ×2.3 |
| Save and score | 492 | 15.6 | 15.9 | 16.0 | 16.4 | 24% | 52% | 24% | computed 0.2, waited 0.2; passes ×2.8 |
| Export | 492 | 16.5 | 18.9 | 21.0 | 21.5 | 3% | 2% | 95% | began late 0.2, computed 0.1, waited 2.4; passes ×1.0 |

The rehearsal found that machines without input need their folder's stamp, as the manual says. This run cost 150 core-hours.

## What stands in the way now

| Obstacle | The measurement that shows it | What would remove it |
|---|---|---|
| **The slowest machine: 6 s** | From 90% to the last, the shuffle takes 1.8 s, the write 1.3, the opening 1.7, and the passes and the save 1.4 together. One machine was last in all of them. It needed 1.4 to 1.8 times as long for a pass, which is too quick to be left out. | Narrower ranges for machines that were slow last week. A range's files are stored by that width, so this changes how a dataset is cut, and it was not tried. A range cannot be written until every reader has ended, so the slow machine's input must be shared too. |
| **The client's link: 4.2 s** | The cards' numbers alone have 0.84 GB of entropy, and are known only after the last pass. | Shared storage, which these machines lack |
| **The start: 2.4 s** | 0.9 s pass before the submission, mostly in imports, and 1.5 in listing and planning. | Reading while the listing is judged |
| **Three passes: 2.6 s** | The final counts need one whole pass of every block. A seal takes the leader only 15 ms. | Nothing that keeps "converged" true |

With no tail at all the refresh would take about 14 s here, by subtraction. That is still over half of the start's time.

## One machine

[The data path's entry](the-data-path-of-a-refresh.md) has this table for 32 nodes on one machine, and each phase's limit. There the nodes compute for about four fifths of the time, so they need less to do. These are the seconds of every refresh of 2.2 billion taps, in turns, on 32 vCPUs of an EPYC without AVX-512. A first run of `fe49e0b7` met a busy host, and is left out.

| | Whole | Read and shuffle | Write | Open | Build | Warm check | Train | Save | Export |
|---|---|---|---|---|---|---|---|---|---|
| `fe49e0b7`, four | 17.8 to 20.1 | 2.1 to 2.6 | 2.3 to 3.6 | 3.1 to 3.2 | 0.7 | 1.1 to 1.2 | 5.1 to 5.3 | 0.6 to 0.7 | 1.0 to 1.3 |
| `2fe77598` | 15.1 | 2.1 | 1.0 | 2.3 | **1.9** | 0.5 | 4.1 | **2.1** | 0.2 |
| | 13.6 | 2.1 | 0.9 | **3.5** | 0.3 | 0.5 | 3.7 | **1.8** | 0.0 |
| | 14.7 | 2.2 | 1.0 | 2.2 | 0.4 | 0.8 | 4.0 | **3.1** | 0.0 |
| | 12.1 | 2.1 | 0.9 | 2.1 | 0.3 | 0.5 | 4.1 | 0.8 | 0.1 |
| | 13.8 | 2.1 | 1.0 | 2.4 | **1.1** | 0.6 | 4.1 | 0.8 | 0.3 |
| | 16.4 | 2.1 | 1.0 | 2.2 | **2.2** | 0.6 | 4.0 | **3.5** | 0.0 |

The export now lies within the save. But five of the six lose 1.5 to 4.3 s in the bold phases, which `fe49e0b7` does not. Both the build and the save wait for synced files while other files are being written: the week's copies in the first, and the result in the second. [The disk's queue](the-disks-queue.md) has the cause, and what was mended. Beyond it stand two whole passes of 2.7 s, and 2.8 s for the data path's own loops, which together are already 0.3 of the start's time.

After those remedies, in turns again, with 10 s of rest after each week was copied to the disk:

| | Whole | Read and shuffle | Write | Open | Build | Warm check | Train | Save | Export |
|---|---|---|---|---|---|---|---|---|---|
| `fe49e0b7`, six | 18.4 to 19.6 | 2.0 to 2.3 | 2.4 to 2.6 | 3.2 to 3.5 | 0.6 to 0.7 | 1.2 | 5.1 to 5.6 | 0.6 to 0.7 | 1.1 to 1.4 |
| `d50402f8` | 12.2 | 1.9 | 1.0 | 2.1 | 0.3 | 0.5 | 4.2 | 0.7 | 0.6 |
| | 13.4 | 2.0 | 1.0 | **3.6** | 0.3 | 0.5 | 4.0 | 0.7 | 0.3 |
| | 15.5 | 2.0 | 1.0 | 2.3 | 0.7 | 0.5 | 3.8 | **3.4** | 0.8 |
| | 12.8 | 2.0 | 1.0 | 2.4 | 0.4 | 0.5 | 3.8 | 0.8 | 0.9 |
| | 11.8 | 2.0 | 0.9 | 2.2 | 0.3 | 0.5 | 3.7 | 0.8 | 0.4 |
| | 12.4 | 2.0 | 1.1 | 2.3 | 0.4 | 0.5 | 3.9 | 0.8 | 0.4 |

The ratio of the medians is 0.67, from 0.77. Two of the six still lose time in one phase.

With a key and 6 million riders, at `fd0a45b5`, six refreshes took 7.6 to 9.6 s, and those of `94699a4e` 8.0 to 10.6. The ratio of the medians is 0.94, within the start's range, for a target of 0.75. The cores are busy there, so overlapping stages gains little: training alone takes 2.6 s, the shuffle and the write 2.1, and the opening 1.2.

## What the checks and the closing step cost other work

`94699a4e` and `e7d4e815` ran in turns, three times each, on an idle VM of 32 cores. The dataset had eight weeks of 6 million cards, and the commands were `benchmarks/questions.py` and `benchmarks/raw_taps.py 3m 30m`, the last twice a run.

| Seconds | `94699a4e` | `e7d4e815` | Ratio of medians |
|---|---|---|---|
| A cold fit of the stored weeks | 7.55, 7.94, 7.70 | 7.85, 9.55, 7.44 | 1.02 |
| Again at rank 16 | 4.46, 4.15, 4.40 | 4.65, 4.99, 4.45 | 1.06 |
| Weekends | 4.98, 4.26, 4.58 | 4.98, 5.31, 4.69 | 1.09 |
| Students | 4.68, 4.20, 4.29 | 4.57, 4.46, 4.67 | 1.07 |
| Without riders, by fare | 3.62, 3.53, 3.31 | 3.58, 3.77, 3.85 | 1.07 |
| Without riders, by date | 3.11, 3.10, 2.97 | 3.31, 3.30, 3.25 | 1.06 |
| One week | 5.09, 4.91, 4.47 | 4.84, 4.87, 5.00 | 0.99 |
| `changes` | 2.64, 2.71, 2.27 | 2.65, 2.64, 2.85 | 1.00 |
| `anomalies` | 2.49, 2.93, 2.26 | 2.53, 2.85, 2.75 | 1.10 |
| `assign` | 2.91, 3.04, 2.55 | 2.84, 2.96, 3.02 | 1.02 |
| `verify` | 2.49, 2.23, 2.12 | 2.24, 2.56, 2.41 | 1.08 |
| `inspect` | 1.15, 0.95, 0.96 | 1.11, 1.28, 1.07 | 1.16 |
| `status` | 0.31, 0.28, 0.27 | 0.28, 0.38, 0.32 | 1.14 |
| 3 million nonzeros | 2.31 to 2.88 | 2.54 to 2.70 | 1.00 |
| 30 million | 3.05 to 3.70 | 3.12 to 3.72 | 1.05 |

The fits agree to three digits. The whole took 1.04 times the processor's time, and the closing step is one more exchange. The newer commit's runs also waited three times as long for the host's cores, and `inspect` and `status` have ranges that overlap. So the cold fit's 1.12 on 64 machines does not show on one.

## The seventh question

Loads now tell riders from trips by their rows and count the busiest cards, and every Poisson fit closes on whole counts. Is the keyed schedule still exact on 512 nodes, without a false alarm, and no slower? And is the cold fit's 1.12 real? Only 64 machines have the labels and the tails that decide this.

## The seventh table, at `a804c000`

Both commits' clusters ran on the same 64 machines, one idle while the other worked. The newer went first in each pair.

| Seconds: the command (load, fit, export, wait) | `94699a4e` | `a804c000` |
|---|---|---|
| Adding eight weeks | 114.3 | 80.4 |
| The refresh | 23.4 (13.4, 5.4, 2.4, 1.5) | 24.0 (15.1, 4.9, 1.1, 2.3) |
| | 20.8 (10.8, 5.7, 2.4, 1.4) | 21.0 (13.3, 3.7, 0.9, 2.6) |
| | 19.3 (10.3, 4.0, 3.9, 0.6) | 18.3 (10.8, 4.0, 1.3, 1.6) |
| A cold fit | 17.7 (3.6, 8.8, 2.4, 2.5) | 20.4 (4.2, 11.2, 1.9, 2.8) |
| | 15.1 (3.3, 7.3, 2.4, 1.5) | 18.3 (4.3, 9.9, 2.2, 1.5) |
| | 14.1 (2.8, 7.4, 2.3, 1.2) | 15.7 (3.8, 7.0, 2.5, 1.8) |
| `report`; `verify` | | 2.8; 21.4 |

Every total equals the release's, and the one that the generator gave for the sixth table. The last refresh passed `verify`, and no node logged a warning. Totals by day and station were not compared again.

**The refresh is no quicker than the release, and the cold fit is slower in all three pairs.** The export is not the cause, as we had guessed from the one-core machines. The load takes 0.6 to 1 s more, and the fit 2.5 s more in two pairs. We cannot divide that further: the client's traces were too large to be fetched, and we had given the machines back before we saw it.

On 32 cores, with four keyed weeks of 4 million cards, `e7d4e815` and `f893bc3d` refreshed in 6.46, 5.13, 5.04 and 5.77, 5.02, 5.30 s, and fitted cold in 5.63, 5.12, 5.73 and 5.80, 5.27, 5.94. The blocks' build rose from 0.21 to 0.34 s, which is where the busiest riders are now counted, and the cold fit is back at five exchanges.
