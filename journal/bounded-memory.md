# A fit in bounded memory

## The problem

A tensor that exceeded memory was refused. 1.5 billion raw taps of 11 million cards took 21 GB on 8 nodes, and were to fit in 4 GB, in 1.5 times the time. That leaves a node 480 MB,
for 2.4 GB of tiles, 1.3 GB of entries and four copies of 175 MB of riders' rows. About sixty files touch a block's arrays, and nearly all only ask for their length or a range.

## Choices

**An array of runs, in place of a block of runs.** `model/paging/` has one type, a sequence of immutable pages that are each in memory or on disk. It stands in for the indices, the values and the private rows.
Copies share pages, so the center's, the pinned and the kept rows cost nothing. The Poisson kernel is shown one window of slices after another. NumPy's other functions read the whole array,
so code that knows nothing of pages is right but large; a test forbids that for each loss's training.

| Not built | Why |
|---|---|
| `mmap` | No checksum, and a hung disk hangs a thread for good |
| Paging by `userfaultfd` or signals | Not allowed in many containers, and system calls fail on protected pages |
| Many small blocks a node | Each has 20 copies of the shared rows, and its own exchange |
| Least recently used | A pass is a cycle, so it would evict exactly what comes next. A page stays where it was first put. |
| One file with holes punched | A nameless file that is closed drops its dirty pages unwritten, and leaves no card numbers after a crash |

**No new format.** Where a job may not fit, a block's private rows are cut into shards of a 32nd of a node's memory, and its copy into runs of slices of that size. Versions, dictionaries, repair and the export
then stream by taking files in turn. A run's file is a stored block by itself, so it could go to another machine.

**Each node decides what to spill,** by the coordinator's own estimate, so there is no new message. The coordinator refuses only what cannot be spilled, and reserves the whole host.

**A spill is never the only copy of anything that cannot be recomputed.** An error ends the epoch as a missing file does. The next takes over no block, draft or rows with a lost page.
Keeping a draft through a full disk was left out, since each retry would add to what waits in memory.

## Where the memory went

Two nodes with 481 MB each, on a crowded machine, one run each. The figures are one node's.

| Finding | Before | After |
|---|---|---|
| Two excerpts for the search were cut at once, with a dozen arrays as long as the slices each | 545 MB allocated | 325 to 357 |
| A warm start counted 23 million entries at once | 1,168 MB allocated | 222 |
| glibc kept what was freed. A node that spills now trims its heap. | 370 MB resident while training | 230 |
| A reference cycle in the Parquet reader kept each row group's last batch | 430 to 570 MB allocated while reading | 150 to 210 |
| One bundle of input in flight a node, and not two | 250 to 300 MB allocated | 150 to 180 |
| `ulimit -v` of 2 GB was taken for memory | No thread could start | 500 MB resident |

The old rule of one bundle for each 2 GB of a host would have let two of eight cores read.

## What went wrong

- The native code took a window for the whole pass when it weighed a mini-batch. The large fit still converged, to 0.30659 against 0.30663, and hid it. A test that demands the plain kernel's very numbers found it.
- A draft whose pages were damaged while it was hashed was taken over by every epoch, and stalled for good. The simulator found it.
- The trimming was lost in a merge, which gave the first measurement below.

## Results

`benchmarks/bounded_memory.py FOLDER ample 4GB`, on 8 cores of a 32-core EPYC with 128 GB, alternately, with exact totals. The file cache had room for the spills, so a slow disk has not been measured.

| | Seconds | Peak GB |
|---|---|---|
| Ample | 66.0, 67.8, 51.5 | 21.0, 21.6, 21.6 |
| 4 GB, without trimming | 94.1, 74.9, 70.4 | 4.12, 3.98, 3.91 |
| Ample, on a second machine | 52.8, 49.5, 57.2 | 21.6, 21.6, 21.8 |
| 4 GB there, trimming above 0.6 of a node's memory | 85.3, 83.9, 89.5 | 2.77, 2.89, 2.76 |
| Ample, on a third machine, whose other cores were busy | 61.5, 63.0, 61.0 | 21.9, 22.0, 21.8 |
| 4 GB there, trimming above 0.85 | 90.9, 87.2, 84.4 | 3.02, 3.03, 3.06 |

So the first kept to the time and once exceeded the memory, and the second kept to the memory in 1.6 times the time.
**The third met both, and is kept:** 1.48, 1.38 and 1.38 times the time, with the same fit of 0.30868. It was run by a model that did not write the change.
The shares were measured on different machines, so the time that 0.85 itself gains is not known, and the margin is thin. Of the 26 s more, reading takes 9, training 6 and the labels 5.
A fourth bounded run, unpaired, and begun beside a small fit on the same cores, took 93.0 s and 3.01 GB, which is 1.51 times the ample median. A warm start from it took 89.2 s and 3.02 GB.

On a quarter of that input, two nodes and 1,112 MB, trimming and one copy less of the labels took the peak from 1,019 to 791 MB, and the time from 73 to 77 s, in one run each.

The estimate now counts the tiles' dictionaries and a key's bytes. By calculation it gives 27 GB for that ample fit.

On four nodes with 1,850 MB together and 187 million taps, their peak was 1,497 MB in an add, 1,496 in a fit of the dataset, 1,607 in `assign`, and 1,363 in a fit that lost a node.
600 further seeds of the simulator's random faults broke no promise with everything spilled.

## Independent testing

It was model-run, with one run each. On 13 million taps and one node, every fit spilled and verified, and its fit was the ample one's to 12 digits. Peaks include the libraries' pages.

| Case | Given, MB | Peak, MB |
|---|---|---|
| `--key transaction`; `--unknown`; two ranks; a warm start | 470 | 387; 379; 431; 451 |
| `gaussian` | 700 | 488 |
| `csv.gz` | 470 | **506** |
| A cash card with two fifths of the taps | 470 | **550** |
| `ulimit -v` | 1,690 | 476 |

On four nodes with 2 GB, 51 million rows of `csv.gz` took 1,332 MB. There 100 million taps with a cash card gave a fit of 0.38318, against 0.38301 with ample memory, so the result is not always the same.

A disk was filled in the reading, the saving of blocks and the training. Each time the job stalled and said why, went on when there was room, verified, and left the disk empty.
Two machines of four nodes were filled by `6a687fa`, and started again with memory for one node each. The other six served their files: a finished result was exported unchanged, and a running job converged and verified.

**Second reading.** `tests/tensor/test_keys.py` and `tests/simulation/counting.py` lost no assertion to paging. The real fit in `tests/cluster/test_spills.py` ignored what `verify` answered, and now asserts it.

## What is left

- The long mode's labels and margins stay in memory, so very many cards are still refused. The peak is where a block's labels are joined.
- A sampled score's guides hold five copies of the private rows. The other losses' momentum after a failure holds some too, which the estimate does not know.
- Every node searches, with 250 MB, or 850 under least squares. Fewer searchers would let more nodes train.
- With 48 MB of lanes, a tile's dictionary is 8 of its 13 bytes a row. Packed ids would nearly halve the spill.
- A node whose disk takes no spills stalls the job, although other machines could take its block.

## When there is no room, step by step

Blocks go to the machines that have room for them, and a load is cut anew if that makes it fit. If the parts above fit nowhere, or the whole disks could not hold the rest, the job is refused with both figures.

If a machine of a loaded job goes, the others spill their own blocks and build the lost ones one at a time. If none has memory to train one more, the job is cut into fewer blocks. It stalls if those do not fit either, or [cannot be made](bugs/a-loaded-job-is-not-cut-anew.md), as under `--grid`.

If a disk fills, fails or hangs, other machines take its blocks. Unless they have ample room, the job stalls and names the folder, and its saved versions stay. A change of a dataset fails instead if the disk is full, so that a drop can make room. Every spilled page has a checksum, and a damaged block is rebuilt.
