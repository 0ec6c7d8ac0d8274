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
