# Full disks stalled a job for good, though other machines had room

Status: fixed.
Cases: history-5, storage-7

**Found by** independent testing of storage, and a check of clients' records under faults (both model-run).

**How it showed.** Three of a small job's four disks filled while it trained. It stayed `stalled` beside five empty disks, and wrote an event a second, since the reason named the nodes in the order of their answers.

**Cause.** A refused version was tried again within the epoch for ever, on the same keepers. Only a stall that ended the epoch widened the share.

**Options.**

| Option | Outcome |
|---|---|
| End the epoch, and try all nodes | Mends both cases, but a node has at most seven keepers. With room on 2 of 12 machines a job on all nodes never ended in the simulator, in each of three phases. |
| Make every machine a stand-in for every node | `Open` grows with the square of the cluster, and a file is sent to each full disk in turn. Not built. |
| Ask the nodes for their room after a refusal | Chosen. It costs nothing until a disk refuses. |

**Fix.** `epochs/refuges.py`. The coordinator asks all usable nodes, and the next epoch adds the roomiest to the share as keepers, three for each node in turn. The epoch ends only if some node would get a new machine to try, so where all disks are full the job trains on in memory as before, and asks every 5 s. A read-only disk still reports free bytes, so a node reports none for a minute after a write that failed for another reason than lack of space. The reason lists the nodes in a fixed order.

**Test.** `tests/simulation/test_full_disks.py`. On real processes both cases end, history-5 within 8 s.

Copies of blocks that are refused while versions still fit were [mended later](refused-blocks-stayed-with-full-disks.md).
