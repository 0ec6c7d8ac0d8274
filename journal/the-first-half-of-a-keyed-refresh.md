# The first half of a keyed refresh

## The problem

On 512 nodes of 64 machines, the shipped refresh needed 13.2 of its 28 s to list, read, shuffle and write the new week. A second run, at `c34cfd08` on quicker machines, had profiles and each machine's use. Its quickest refresh took 19.3 s, of which these are the first 8.1:

| Seconds since the submission | What happened | Why it took so long |
|---|---|---|
| -1.1 to 0.2 | The command starts, submits, and sends the warm start. | Imports take half a second. It read the dataset's record of 8,000 files five times. |
| 0.2 to 1.1 | The leader claims, lists, describes and plans. | A dozen steps of 0.01 to 0.15 s, one after another |
| 1.1 to 4.2 | Read and shuffle | Most bytes had moved by 2.5. The rest is a few machines. |
| 4.3 to 6.1 | The write | Half of the nodes took 0.64 s, and the last 1.8. |
| 6.1 to 7.0 | Only the leader works. | It went through files times ranges, and then had the small files saved. |

**The last machines were short of processors, and not of network.** Their hosts took 35 to 60% of their cores, and they had no idle time from the first read to the end of the write. So whatever shortens the tail must spare every node processor time, or spare the leader's.

Decoding and splitting a node's rows take only 0.1 s on a quiet core. In the shuffle, a worker's samples were 44% in the transport, 33% in reading and splitting, and 16% in taking rows in. In the write, 49% went to the 1% of the rows that are repeated or corrected.

## What changed

| Change | Before | After | Measured |
|---|---|---|---|
| **A shuffled row crosses the network once.** In the square mesh, a row of 24 nodes is three machines, so both hops mostly left the machine. In the shuffle's own mesh each column is a machine. No third machine is on any row's way. | 1.6 times | 1.0 | Counted for 64 machines of 8 nodes. A node keeps 86 connections open, and not 44. |
| **Rows are numbered without gaps within each range.** An add needs only their order, and differences of 1 take two bits. | 14.4 bytes a row | 13.1 | Eight pieces of a full-size week, split for 508 ranges |
| **The small files are saved late, as the tiles are:** the hashes of lost rows, the lists of cancelled rows and the notes. Each had waited for two disks, behind the tiles' copies. A range lists the cancelled rows of its own files as it ends. | Two waits for disks on the node, two rounds of calls and a listing of all disks | None | At full size they were 0.3 s of the last nodes' write, and 0.1 s of the leader's. |
| **The ranges' answers are added up along the tree.** | 0.32 s | 0.06 s | From the last range's end to the notes, in single runs of `benchmarks/rounds.py --key` with 500 machines. At full size this took 0.5 s. |
| **The write is planned during the shuffle,** once the readers have their orders. The window's head start waits for the same moment, since it had delayed them. | 0.11 s at full size | Not measured | The simulated shuffle is too short to hide the planning. |
| **Corrections are settled in half the time.** Their tags are hashed natively, the counts by pair of files are added up once, and sorted searches replace `np.isin`. | 155 ms | 124 ms | One range's whole write of 1.4 million rows, in one process. The files have the same bytes. With hundreds of input files the counts gain more. |
| The disks are listed while the claim is written, the client reads the dataset's record twice and not five times, and a leader that is a spare reads no input if its machine's other nodes can. | | | Not timed apart. A record takes 15 to 25 ms to decode. |

## On one machine

None of this shows on 32 cores, which are busy throughout. `benchmarks/refresh.py --key --riders 4000000` ran on a quiet EPYC, in turns. Two datasets of 6 million riders did not fit its disk. The second commit also has the changes to the window and the steps.

| Seconds of every run | The refresh | Read and shuffle | A node's processor time for the write |
|---|---|---|---|
| `94699a4e` | 9.8, 8.3, 7.2, 7.3 | 1.12, 0.97, 0.83, 0.90 | 0.67, 0.64, 0.54, 0.57 |
| `4e59608f` | 9.5, 7.5, 7.2, 7.0 | 1.21, 0.98, 0.86, 0.89 | 0.64, 0.61, 0.52, 0.52 |

The ratio of the medians is 0.94, which is within the noise, and the target was 0.75. The add's processor time is spread over loops that earlier work has tuned: of a small refresh's samples, taking rows in had 23%, decompressing 11%, splitting 12% and making tiles 6%. Only the corrections stood out, with 18%.

## At full size, it was not quicker

Two clusters of 512 nodes ran side by side, three refreshes each. `72b118c1` took 31.6, 27.4 and 30.8 s, and `94699a4e` took 24.7, 26.1 and 27.8. The week was written at 14.1, 12.1 and 14.5 s, against 9.8, 10.5 and 12.8. The aim was 6.

- **One machine ran at about a third of its speed.** The old code had left it out before all three runs. The new code kept it for two, and it ended their shuffles at 10.0 and 7.5 s, when nine nodes in ten had ended at 5.3 and 4.7.
- **In the third run, one machine borrowed all of that machine's files**, and only after it had read its own. It ended at 11.8 s and the others at 6.7. The old code has that flaw too. Now the borrowers lie on as many machines as they can, and fetch first (`395d1fc4`). A simulated test shows the first half of that. Neither half has been timed.
- **Some parts were quicker.** In one pair of runs, a machine sent about 140 MB in the shuffle and not 260, and the median node wrote its range in 0.55 s and not 0.90. The median node's shuffle gained little, because it is bound by the processor.
- **From the last write to the opening still takes 0.9 s**, against 1.0 to 1.2. Of that, 0.3 to 0.5 s pass until the leader has the sum of the answers, 0.15 to 0.3 go to the notes and the ledger, and 0.2 to 0.3 to planning and `Prepare`.
- **The time before the first read is unchanged**, at 1.5 to 2.3 s.

## How it was tested

About 580 seeds of the simulator changed and fitted datasets under faults, 420 of them with refreshes, and broke no promise. Totals equalled the generator's on 48 real nodes of one host, whose answers are added up along the tree. They did too on five stand-in machines of eight nodes with TLS, also when a node was killed in the shuffle. The small files' late saves showed [an older race](bugs/a-new-file-was-missing-on-its-own-node.md).

## Options not taken

| Option | Numbers | Why not |
|---|---|---|
| A node writes as soon as its own range is complete | At most 0.1 s more than planning ahead gains | Every range needs every piece, so all are complete at nearly the same moment. And in both traces, the machines that ended the shuffle last also ended the write last. |
| A larger window for the transport | 27.9 and 29.3 s, against 19.3 to 22.3, but just after a restart | No gain showed. A machine moves 220 to 400 MB/s in a job. |
| No relays at all | Saves about 0.13 s a node for the bytes, and costs about 0.15 for 435,000 messages, by calculation | It would also need 1,000 connections a node. |
| Copying the new tiles only after the window is open | The copies cost each node about 0.45 s, and twice that on a slow machine, in the middle of its write and its opening. | They would then lie beside the training, and could hold up the commit. A failure would find more unsaved. We could not measure that trade. |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | 4.3 to 5.4 s for a small refresh, against 4.9 to 5.5 | Within the noise, as in two earlier trials |
| Touching fresh memory while the leader still lists | At most 0.3 s a node, by calculation | It would serve only virtual machines that give their memory back, and a node does not yet know the job's size then. |
| Batches of half the size | 82 MB of fresh memory for a reader, and not 114, for about a fifth more time in the loops | They cancel out. |

## Wrong guesses

- We first took the shuffle for bound by the tunnel, or by our own congestion window, and began with the bytes. The tunnel had about one core of a machine's eight. Fewer bytes still help, since each costs about 7 ns of TLS and sockets on every hop.
- The study's "only 343 nodes read" came from its files. With the generator's, which have four row groups, all 512 read.

## What stands in the way

- **Machines that lose half of their cores.** A range's home is fixed, and so is the machine that has a file. The median machine has moved its bytes 1.5 s before the last.
- **Fresh memory.** A node touches about 190 MB for the shuffle, and the kernel takes 0.6 s of each core meanwhile. Half of that is probably these virtual machines' hosts backing the pages.
- **Random ids.** Eight of a row's 13 bytes are its card.
