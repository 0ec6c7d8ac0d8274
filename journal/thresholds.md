# Thresholds and formats that the manual leaves out

No user acts on these, so [docs/](../README.md#documentation) gives only their effect. Each section links to the entry with the reasons.

## The calendar

Replaced by [named periods](named-periods.md).

## Changes

Replaced by [free components](new-patterns.md).

## The predictive fit

[Why](predictive-fit.md).

| Method | Used for |
|---|---|
| A fit afresh, beside the search, with up to 10 parts a node | Up to 40 nonzeros for each number in the modes other than the long one, or 100 if the tensor is sparse and the loss is not `poisson`. In all, up to 2 million under `poisson`, 500,000 under other losses, and 50,000 if it is dense. A later part that the time limit cuts short is not counted. |
| `fit` less its optimism, sampled on up to 16 blocks | Any other |

Where rows are counted, or the values are whole numbers with a mean below 2, single events are held out. Otherwise whole cells are, and count as missing if the model expects most of their values.
From a dense tensor (5% nonzero or more) it is cells, zeros included, unless the loss is `poisson` and events tell the figure.

The smoothing adds a quarter of a mean nonzero to each slice, in the tensor's own mix of components, and takes 3% from the product of the margins.
Under `bernoulli-odds` no weight counts there for more than the nonzeros, and a dense tensor only takes 3% of each chance from their share.

## Closures

[Why](closures.md). Where counts come in lumps, a closure needs about 21 lost parties. The cell that holds its worst hour takes the score if it has lost half as much.
If over ten labels have such runs that have come alive, only closures that are larger than all but three of those are listed.

## `assign`

[Why](bugs/faint-tables-predict-and-assign-wrongly.md). A dense slice whose patterns are much alike is solved to its optimum, if its entries times the rank are at most 33 million.

## `verify`

[Why](true-figures.md). A loss below a millionth of the null loss is compared as if it were that large. The loss may differ by 1e-6 of the deviance where that is larger, and, where `sampling` is `model`, by a tenth of its standard error, with the fit to match.
A close fit's loss may also differ by what rounding the factors to float32 can do: 6e-8 for each mode, times the geometric mean of the loss and the null loss.

For `poisson` and `bernoulli-odds` above 10 million nonzeros, `null_loss` leaves out `epsilon` where that changes it by under 1e-4 for each nonzero. That is why parts can give it there.
Under a log link a part has the row numbers of up to about 500 cells for each block.

## Delimited text

A second header is a row of words, of which two and at least half name columns. A column is nearly unique if under 5% of rows repeat a label, within files and between them.
One that numbers each file's rows is asked about beside two other modes that vary within a file. The dashes of the time format `%H-00-00` are no offset.

## Setbacks

[Why](true-figures.md). A best version that is saved again has its private rows refitted, unless that makes it worse. If the fit rests more than 0.5% of its gain below it, beyond the sampling error, it
trains on from the best with a smaller step. After two such setbacks it ends as `stopped`.

## Waits and turns

| Where | Rule |
|---|---|
| A split with no majority | From the fifth minority in a row, each leader holds on for a time that doubles. A side on which every job stalls passes its turn on at once. |
| A cut | The time aside doubles. In a tie, the end for which others were lately set aside goes. |
| A read or write that was given up | If it then ends, the time allowed doubles. A read that never ends is tried anew after 2 minutes, then whenever the hang has lasted twice as long, and when that machine's nodes restart. |
| The first save | Its duration is estimated at 50 MB/s a host. |
| A job without progress | From its tenth epoch without a step, a generation of the search or a wait in the queue, it rests for 5 s after each failure. With no other job in line, it rests only after an epoch of under a second. |
| [Shares](jobs-side-by-side.md) | A large job leaves twice what the small jobs lately used. Leading or hosting the ledger counts as two jobs. Small jobs fill other nodes before a large job's. Copies stay off nodes that only read for the job. A sum for `anomalies` borrows a share, which lapses 10 s after its client last asked. |
| [The tree](one-tree.md) | A parent vouches for a node until it has been silent for 1.25 s. A ready exchange waits for its group for 10 ms at most, or 5% of its period. |
| [Looking for the leader](joining.md) | Nodes other than successors ask the ledger one question at a time, at random moments up to 6 s apart, by a read that etcd does not write to its log. |
| Spans for `trace` | A node keeps up to 1,000 of a name, for its last 4 jobs and as many more as 20,000 spans allow. |

## The ledger

[Why](bugs/a-wrong-bit-in-one-database-split-the-ledger.md). A member is compared with the others before it starts while they serve, and every 20 s as it runs (values every 10 minutes).
A new member compares those that serve before it joins, and stays out if they differ and none can be shown to be sound.
A host joins anew if etcd fails on its data three times while the others serve, unless its disk is nearly full.

In a `resume`, the host with the newest log first compares its database with the others'. If it is damaged, or etcd cannot run there, the next host is taken.
If two databases differ and neither their logs nor a third shows which is sound, it waits for another host. Logs that were removed from their disks need no `--lose-history`.
