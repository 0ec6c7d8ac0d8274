# A year on 64 machines

**The question.** Can 35 billion taps be added to a dataset with three copies, and fitted whole, and is a window of eight weeks then as fast as from a dataset of eight?
One machine cannot tell: its disk holds a tenth of those rows, it keeps two copies without a network, and its 32 nodes do not show what 256 ranges and 13,000 files cost the leader.

**The answer.** The year was added in 230 s and fitted in 75 s, against aims of 240 and 90. A window of it took 20 and 22 s, and the same weeks from a dataset of their own 23 and 16 s.
Those ranges overlap, but finding the window's files took 2.0 s against 0.3, so that part did grow with the year.

## The method

Commit 23c87307 ran on 64 VMs of 4 cores, with 256 nodes, TLS and etcd on three. Each machine wrote 6.5 GB with `generate --raw --weeks 52 --part I/64` into a local folder, which was not evicted from the page cache.
That is 35,360,035,080 rows of 243,999,241 cards, without a key. One of the machines ran the client and received the results. The VMs' traffic goes through tunnels that use their own cores.

**Each row is one run,** in this order, on one standing cluster. None had a stall or a second epoch. The year's total is the generator's, and all four fits of eight weeks have the same total, nonzeros and fit to the last digit.
Their total and nonzeros are also those that the files gave [on 16 machines](raw-taps-on-16-machines.md). `verify` was not run.

| | Seconds | List | Shuffle or open | Write or build | Search | Train | Save | Export | Most GB on a machine |
|---|---|---|---|---|---|---|---|---|---|
| Add eight weeks | 52.9 | 1.2 | 30.5 | 15.5 | | | 2.1 | | 4.9 |
| Fit them, cold | 22.8 | 0.4 | 2.8 | 1.2 | 1.7 | 4.0 | 1.1 | 10.3 | 2.8 |
| Again | 16.0 | 0.3 | 1.9 | 0.7 | 1.6 | 3.5 | 0.7 | 6.3 | 3.1 |
| Add the year | **229.7** | 5.8 | 103.5 | 117.0 | | | 0.6 | | 11.0 |
| Fit its first eight weeks | 20.1 | 2.0 | 3.4 | 0.9 | 1.9 | 5.1 | 0.8 | 4.6 | 3.2 |
| Again | 22.2 | 2.0 | 2.1 | 0.7 | 2.0 | 5.4 | 0.9 | 7.6 | 3.2 |
| Fit it all, with the week as a fifth mode | **74.7** | 3.1 | 23.3 | 2.0 | 3.6 | 17.2 | 2.9 | 20.8 | 8.4 |
| Drop a week | 4.6 | 1.9 | | 0.2 | | | 0.8 | | |

One copy of the year takes 226 GB, which is 6.4 bytes a row. Its add sent 25 bytes a row, copies included. Opening it sent 0.4 GB, so blocks were opened where their files lie.
The year's fit has 35,199,078,892 nonzeros, and converged at 0.2498 after 7 exchanges.

## What it showed

| Finding | Evidence | What was done |
|---|---|---|
| Writing cost more with every week in the add | Each week's rows were picked by a pass over all rows | One sort by week, and no merging of ranges that only follow each other. 53 million rows of 52 weeks on two cores: 10.0 s became 5.1. |
| A window's listing grew with the year | The leader decoded the whole record twice, and every node listed all of the add's folder | It uses the record that it has decoded, and nodes list only the window's weeks. Not measured again on machines. |
| A year opens at 110 ns a row, and eight weeks at 56 | A card has 900 rows to sort, and each read is of a fiftieth of a portion | Nothing yet |
| The first shuffle among 256 nodes is slow | 30 s for eight weeks, where the year's rate would give 16. Single sends took up to 15 s, with under half of the cores busy. | Nothing yet. The likely cause is 65,000 TLS handshakes. One message for each machine would need a quarter of them. |
| The export is a third of a fit | 2 to 7 GB go through the client's link and disk | Nothing yet |

## Again, with work that moves

**The question.** Do those times still hold, is a window now found as quickly in a year as in eight weeks, and does `verify` agree with the year's fit?

**The times did not hold, and `verify` gave no answer.** Each case ran once, on other VMs, and the earlier commit was not run beside it. Both adds have the generator's rows.
The fits of the first eight weeks agree with each other to the last digit, and the year has the same nonzeros as before.

| | Seconds | List | Shuffle or open | Write or build | Search | Train | Save | Export |
|---|---|---|---|---|---|---|---|---|
| Add eight weeks | 80.0 | 2.2 | 41.7 | 31.6 | | | 0.5 | |
| Add the year | **359.9** | 9.0 | 181.8 | 157.5 | | | 0.9 | |
| Fit the dataset of eight | 24.0 | 0.4 | 5.0 | 1.3 | 2.8 | 6.9 | 1.4 | 5.0 |
| Fit the year's first eight | 29.0 | 0.7 | 5.2 | 1.4 | 2.7 | 6.6 | 1.3 | 8.1 |
| Fit the year | **101.6** | 2.7 | 58.2 | 2.2 | 4.8 | 23.8 | 2.7 | Failed |
| Fit eight later weeks | 30.7 | 1.0 | 4.2 | 2.0 | 3.1 | 6.3 | 1.7 | Failed |

- The last two exports found the client's disk full, and said so. `verify` of eight weeks was still reading the factors when it was stopped after 50 s, with little processor time used.
- Finding a window now takes 0.7 to 1.0 s, where it took 2.0.
- **The slowest node sets the time.** A node opened the year in 18 s on average, and the slowest in 57. It wrote it in 58 s, and the slowest in 157. Neither step's work moved.
- The lead changed twice while the year's files were listed, with no fault, so that add took three epochs and about 14 s more. The cause is unknown.
- Two machines held 16 GB and two 8, where the others held 12.
