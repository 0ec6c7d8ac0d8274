# Ledger values that grow with the cluster

A job's record lists the copies of each block, dictionary and shard, and a node is one core. The ledger capped a value at 1,000,000 bytes, so the weekly job could not run on 512 machines of 16 cores. See [the bug](bugs/record-outgrew-the-ledger.md).

Sizes with the real encoder, on 512 machines of 64 cores, from tests/cluster/test_large_values.py. Each record is at its largest: 20,000 labels left out, the best version, two later ones and two held for exports. Nodes, checksums and sizes are made up, and as random as real ones.

| Value | Bytes |
|---|---|
| 837 files, each with its own time on 511 machines | 5,130,000 |
| The weekly job, 32,768 blocks | 7,030,000 |
| The same with `--owners 4096` | 7,590,000 |
| Twelve ranks near 256 with `--owners 4096`, 32,768 blocks | 17,540,000 |
| The same, bounded to 14,835 blocks | 9,320,000 |

## Options

| Option | For | Against |
|---|---|---|
| Pieces under keys that are written once, and a small head that is swapped | No limit | The ledger never deletes a key, and a record is written about a hundred times. So it needs deletion, a sweep for the pieces of writers that died or lost the swap, readers that retry when pieces vanish, and proof that `delete` erases them all. That is a second commit protocol beside the one that fencing rests on. It writes no fewer bytes. Not built. |
| A denser encoding | No new limit | A file's checksum alone is 8 bytes that do not compress. By calculation that leaves 260 kB for each of the record's folders, so it cannot reach 1 MB. Not built. |
| **A cap of 10 MB, and a bound on the blocks** | A record stays one value and one swap. | A limit remains. Each write of such a record is large. |

The cap is not higher because some releases of etcd refuse to replay a log entry of over 10 MiB (from its source as we remember it; not run). A member that had accepted one would never start again.

`bounds.most_blocks` gives the blocks for which the record stays under the cap at its largest: 38,450 for one rank, and 14,835 for twelve. So the bound bites only with several ranks on more than 14,835 nodes, and then the job runs on fewer blocks and is not refused. What the user gives is checked at submission, before anything is sent.

## What is left

- The bound allows for two versions that exports hold. Five or so exports of different old versions at once, of a job on 32,768 blocks, could still fill the record.
- The values were written to real etcd and read back. No job ran on that many nodes.
