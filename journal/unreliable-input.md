# Input that changes, or hangs

## A rebuilt block was not compared with the lost one

A file's fingerprint samples 156 KiB of it. On a local cluster that was stopped and brought up again, two lines of a 390 kB file traded their stations and the file's time was
set back. The job went on `running` with the other tensor (`tests/cli/test_rebuilding.py`, before the change). Files on the machines' own disks need no such trick: two
copies count as the same with different times, and a rebuild may read the other one.

| Option | |
|---|---|
| Compare totals, or the dictionaries' margins | The trade above keeps both |
| Hash each piece as it is read | Hashes every row before repeats are summed, and fails a job whose lines were only reordered |
| Hash each built block | Chosen |

The hash had been ruled out in the belief that it would depend on the order in which repeats arrive. It does not: the builder sorts floats by value before it sums them, and a test
already compared 120 random tensors bit for bit in two orders. Dictionaries are never rebuilt; a job without them stalls.

The node makes the comparison, before it holds the block. If the coordinator did, and died first, the next epoch would take the block over from the node's memory.

Hashing a block of 5.9 million nonzeros takes 2 ms. Seconds of loading, by `fit --rank 32 --nodes 3 --time-limit 0.1` on 3 vCPUs of a very busy machine, in alternation. "After" has the
watching of reads below too.

| Nonzeros | Runs | Before: median (range) | After |
|---|---|---|---|
| 30 million | 7 | 1.47 (1.31 to 3.04) | 1.43 (1.17 to 1.61) |
| 301 million | 8 | 13.2 (10.7 to 14.3) | 13.1 (10.7 to 18.4) |

A record from before the change has no hashes, and its blocks are rebuilt unchecked.

## A read that hangs

A thread in a dead mount cannot be interrupted, and looks the same as a slow one. None of the rejected options was built.

| Option | |
|---|---|
| Send the same bundle to a second node, and drop repeated chunks by name | No new load. But both must cut their chunks at the same rows, and if two PyArrow versions or two copies did not, entries would be lost or doubled without a sign. |
| Let the read go on, and only show `stalled` | Never gives up on a slow read, but holds the turn and uses no other machine |
| Give up after a time without progress, and load again without that machine | Chosen. It costs the load so far, as any other failure during loading does. |

The rule for time is the one that the nodes' disks had, now in `watchdog.py`: work that ends after it was given up doubles the patience. What it needed besides:

- **Steps.** The 30 s are for a header or a batch, so a large gzip file or a long listing is never late while it moves.
- **One patience for a load.** If 512 nodes on one slow server each learned for themselves, each could cost a load. The coordinator hands out the longest.
- **Forgetting.** Shared and only ever doubled, the patience would reach hours after ten outages. It lapses when it has not been needed for 100 times its length.
- **Threads of their own.** Listings ran in the pool of 16 that also checksums and merges, so 16 hung listings would have stopped the node.
- **New tries, ever more rarely.** A disk refuses all work while some is overdue. After a remount, though, the old read can hang for good while a new one works.
- **Trying the file everywhere at once.** A file that hangs on every machine would otherwise cost an epoch and 30 s for each.
- **Two answers for a shared folder.** "All who answer see the same files" is always true of one machine. With the other's listing hung, half the tensor would have been fitted.
- **The export.** Nodes look for the client's folder under their data folders, so a job that got round a dead mount would have hung there next.

The scenarios found two mistakes in the first form. An uploaded file was taken for hung because the file that it was a copy of hung, although uploading is the way round. And a machine
with a dead mount was tried again for each other file of a shared folder. Random seed 3996 found a third: on one host, an empty listing was believed while the other one hung, and the job failed.

On real processes, a write lease on the input made every `open` block for 45 s. The job showed `stalled` with the file's name at 30.2 s, and was loading at 45.5 s. A real network mount was not tried.
