# The export through one client

On 512 machines with no shared folder, the weekly result took 10 s to reach its client: 1.1 GB over a link of about 150 MB/s. The link alone
needs 7.3 s. The rest was thought to be the 512 TLS handshakes. Nothing here was timed on those machines; the sums at the end are computed.

## Fewer bytes

Most of a rider's 32 entries are exact zeros, so the first guess was that the files were mostly zeros, badly packed. They were not: zstd already took a
row from 136 bytes to 40 or 15. What remains is mostly the mantissas of the nonzeros, which are noise, and may not be rounded.

Bytes a rider, for one shard of the full size (78,125 riders, with labels drawn from 40 million). The rows are from rank-32 fits of 400,000 riders of the
stand-in, which have 7.1 nonzeros each, and of 312,500 riders of the neighbourhoods, which have 2.0. `experiments/factor_encodings.py` prints the table.

| Order of rows, and encoding | Stand-in | Neighbourhoods |
|---|---|---|
| By hash, plain (before) | 40.2 | 14.8 |
| By label, labels as differences | 38.0 | 12.5 |
| By largest component, then label, as differences | 37.4 | 11.0 |
| By pattern of zeros | 34.7 | 11.1 |
| **By pattern, then label, as differences** | **34.3** | **10.2** |
| The same with patterns in Gray order, commonest component first | 34.1 | 10.2 |
| Gray order, zstd level 9, at 1.5 to 3 times the CPU | 34.0 | 11.2 |
| Gray order, floats split into byte streams | 40.6 | 11.0 |
| The entropy of the values, the patterns and the labels | 28.1 | 9.1 |

With text labels, the chosen order gives 35.3 for 40.9, and 11.7 for 15.5. Writing got faster, from 34 to 27 ms and from 22 to 17 ms a shard, since long runs
compress quickly. So one order serves every export, also where nodes write to a shared folder.

- **Byte streams** pay four times for each short run of zeros. On rows in hash order they made the files 28 to 52% larger, and dictionaries 24 to 31%.
- **Zeros as nulls** would come near the entropy, and every reader would then see NaN.
- **A sparse format on the wire,** made into Parquet by the client, gains 11 to 18% more at most. It moves 512 × 27 ms of CPU to a client with four cores, which is 3.5 s.

The cost: only Poisson results are regrouped. Where zeros are sampled, `verify` finds the sample by the rows' order. Integer labels need a reader that knows
Parquet's `DELTA_BINARY_PACKED`; the tests read them with PyArrow and Polars.

## Sooner

| | Before | After |
|---|---|---|
| A first call to each of 512 servers over TLS, on loopback | 1.5 to 2.1 s, all of it the client's one loop | 0.02 to 0.03 s |
| Noticing that a job of over 50 s has ended | Half of a 0.5 s poll, on average | One call |

An export begins by asking every node which files it has, so no byte moved until the last handshake was done. `Job.finish`, which `fit` and `wait --out` use,
now greets the nodes while the job runs, 16 at a time, and again every 45 s. A separate `export` still pays for its handshakes.
Between polls the client waits at the leader, which answers as soon as the record changes. That costs one more read of the lease for each poll.

Labels are the only part of the files that cannot change during training. Fetching them early would take 2.8 of 10.2 bytes, or 3.4 of 34.3, off the end. But
their order now depends on the final zeros, and that order gains more. The client would also have to write the Parquet itself, at the price above. [That was later built](labels-before-the-end.md) in another way.

## The sum

The 1.1 GB lay between the two tensors, at 27 bytes a rider. It should become 0.76 to 0.94 GB, which is 5.1 to 6.3 s on that link, with about 2 s of handshakes gone.
No lossless export through one such link can go below about 4.5 s. Beyond that, nodes must write to storage that they share, or the riders be left out.

## Keeping the link busy

On 512 machines the export took 3.0 to 4.3 s where the link needs 2.6, so we looked for the moments in which the link is idle.
`benchmarks/client.py INPUT --nodes 24 --link 20` times a warm start of 1,875,000 riders, with the link modelled as a queue of 20 MB/s. The figure is
the job less its loading and its fit, in milliseconds, on a quiet 32-core machine: the median and range of three alternating runs.

| | Outside the solver | The link | The submission |
|---|---|---|---|
| Before | 1,673 (1,601–1,683) | 1,140 | 194 |
| The first three changes below | 1,389 (1,381–1,397) | 1,140 | 189 |
| With a head start as well | 1,419 (1,363–1,427) | 1,140 | 189 |

The shares of the single changes were timed on a busy machine, the first two with 256 nodes:

| Change | Gain |
|---|---|
| The first try goes to the holders in the manifest. Nodes are asked for their files only if one fails. | 45 to 60 ms |
| The short modes travel first, and are compared with the earlier result while the riders arrive | 190 to 270 ms |
| `previous/` is not read with `read_table`, which imports Arrow's datasets | 250 ms, once a process, so not in the table above |
| The submission reads the earlier result once and on one thread, not twice on all cores | 162 ms became 44; made after the table above |

A waiting client also made three commits for each poll, since etcd's reads go through its log: 30 a second, on machines that train. It now polls
four times a second and keeps the leader's name for half a second, which makes 6. That is counted, and its effect on a job was not measured.

**A head start** fetched the first 64 MB into memory as soon as the last center was saved, and used them only if the committed manifest named the same rows and
scales. When it was designed, 180 ms lay between the save and the commit, nearly all of it cross-validation. That then became much cheaper, which left 15 to 25 ms.
On 512 machines we would guess at a gain of 0.2 s, which is below the spread of their runs. It cost 100 lines and a second poll, and was removed.
Commit bec15fc has it, and the benchmark there compares the two.

**Fewer bytes still** cost too much. Bytes a rider and a shard's time, on newer fits than above:

| Encoding | Neighbourhoods | Stand-in |
|---|---|---|
| As it is: zstd 1 | 10.0, 6 ms | 33.7, 15 ms |
| zstd 7 | 9.7, 15 ms | 33.2, 53 ms |
| zstd 19, one page a column | 9.3, 175 ms | 32.3, 2 s |
| Byte streams, one page a column | 9.5, 9 ms | 39.4, 20 ms |

No entry is a near-zero that could be dropped: none is below a ten-thousandth of its rider's total.

## The link was not the limit

Every sum above takes the link to carry 150 MB/s, because the export did. Plain TCP from 64 VMs into the same four-core client gave 360 to 374 MB/s.
Exporting 318 MB in 521 parts, three runs each:

| The client's write of a part | Seconds |
|---|---|
| Resolve two paths, write in a shared folder, sync, rename | 1.46 to 1.82 |
| Write in place and sync (kept) | 1.01 to 1.30 |
| The same, with only the final sync | 1.01 to 1.40 |
| None, for the large parts | 0.92 to 1.13 |

The rename protects a result from a node that wakes late. The client throws a failed export away whole, and needs none. With 16, 32, 64, 128 and 512 parts at once, the old write took
2.1, 1.9, 1.9, 1.75 and 2.0 s on average, so we took 128. A fixed `malloc` threshold removed the page faults and gained about 0.15 s, within the spread.

On 512 machines the export now takes 1.6 to 2.3 s for 360 MB, about twice the plain link's time. We did not trace it there.
