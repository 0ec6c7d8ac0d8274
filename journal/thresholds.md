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

## Questions about the input

[Why](misread-input.md).

Where a default would probably fit the wrong tensor, the command refuses. With `--modes`, only the first eight apply.

| It finds | Say |
|---|---|
| A column named `value` beside timestamps, or with a few prices on repeated cells | `--count-rows`, or `--value value` |
| A first row that looks like data | `--columns` |
| `007` in one place and `7` in another, or in a list to leave out. Side by side in one file, or in one that is sorted by them as text, they are two labels. | `--strip-zeros`, or `--exact-labels` |
| One time, hash or truth spelled in two ways in two files' first rows, as `True` and `TRUE` | A part of the time, or `--exact-labels` |
| A label that differs only in case from one in a list to leave out | Mend the list, or `--exact-labels` |
| With `--drop-incomplete`, a label like `None` in Parquet | `--missing ''`, or `--missing None` |
| No value, and a column of whole numbers that is named like a count (`size`, `ridership`, `n_taps`). Or numbers under another name in a table without exact times, where no two rows agree in the other columns. In a small or sparse table, names of labels and prices (`zone`, `fare`) are not asked about. | `--value COLUMN`, or `--count-rows` |
| Times of day that Parquet marks as UTC, such as DuckDB's `TIMETZ` | `--timezone UTC`, or store timestamps |
| Raw timestamps or times of day | `--modes`, with a part of them |
| A stored index (`index`, `Unnamed: 0`), or a level of a pandas index that has no name of its own (`level_2`) | `--modes` |
| A column that is nearly unique by row, or that numbers each file's rows, from 100 rows (10,000 with a value) | `--modes` |
| In delimited text, a column of fractions or one with no name | `--modes` |
| A pivoted pandas table | Fit its `.stack()` |

A list to leave out that matches no row is refused too, but for a warm start.

## The cases of `anomalies`

[Why](anomalies.md).

| Case | Treatment |
|---|---|
| A day whose total is unusual, by a factor of about 1.5 | Listed once, from a score of 4. Its cells are judged against that total, and may look like any other day's. |
| A day that is partial, or that the input lacks without `--closed`, or lacks a fifth of in one stretch | Not judged, and named on standard error. Among several weeks, a partial date sets its whole weekday aside. Above 1.2 million cells without a time in `--by`, it is refused. |
| A day that an earlier period has only part of | Taken from the others. If there are none, it is not judged, and is named. |
| A closure: a run of hours with under an eighth of its counts, on one day or night, some working days or the weekend | Scored as a whole, from about 21 lost counts. The score goes to each day's worst hour, or to the cell that holds it. Without hours in `--by`, this needs a mode of hours and at most 24,966 cells for each hour. |
| Many quiet labels that come and go | Only closures that stand out from them are listed. The others are counted on standard error. |
| What repeats on most working days, or on both days of the weekend | Listed. Against a model alone, only if the label's total has moved with it, by more than totals vary; otherwise it is counted on standard error. |
| A day that had far less in the earlier period, such as a holiday | Named on standard error, since a fall cannot be judged. An outage is found against the input's like days, which then give `expected`. |
| An outage too quiet for any one hour to tell | The day's score goes to its worst hour |
| A result with no mode that tells the day | The whole input counts as one day. Other shares of the weekdays than before are named on standard error. |

## What `strip` leaves out

[Why](private-until-named.md).

`strip RESULT_DIR --out DIR` copies a result without:

- the labels and rows of private modes, and of those that `--omit-mode` names. Modes' names and sizes remain;
- the report and every path, since a file may be named after a card;
- each component that a handful of riders make: fewer than ten have over half of it, with 5% or more each, or it is as concentrated as fewer than ten equal ones.

After such a component the others are numbered anew. The copy then has no comparison with its warm start, nor has it if the warm start had such a component.

The riders are a private mode called card or rider, or else the longest private mode that has over 20 labels and is no time. Further such modes count too, unless a handful of their labels make most of the fit. So name your modes of places with `--public`, or components of a few stations are left out.
If no component would be left, `strip` refuses; but a fit of at most 20 riders is then copied whole.

## The search, training and stopping

[Why](search.md).

A *searcher* is a node with two samples of slices, each of at most about 6 million nonzeros: its own, and one that all searchers share.
A heavy slice is likelier to come, and is scaled down to match. Under the losses for counts, one of over 16 times the mean weight comes in pieces, unless half of all cells are nonzero.
If such slices outweigh the others twelvefold and only follow the margins, they count as twice the others. With patterns of their own they come whole, each trial runs at both weights, and the true loss chooses.

A few labels of the other modes that together hold over 90% of the counts are *hubs*. Beside them, each trial also searches the tensor without the hubs and then gives them components of their own. Again the true loss chooses.

A *trial* runs on one searcher:

1. It starts at random, from the earlier result, or from a kept model, and adds a component from the slices that fit worst.
2. It splits components to 1.5 times the rank, trains, merges the pairs that lose least, and trains again.
3. It repeats that at half the heat.
4. It takes one step on the shared sample, and is scored there.

The columns of the larger modes are smoothed and raised to a power of 1 − *heat*, or each quiet station would stay in whichever component saw it first.
A generation's heats lie within a factor of 3 of the best model's. Where the null model leaves little to explain, heat, noise and tolerance shrink with it.

Half of the first trials work on *groups*: each mode of over 600 rows is cut down to 150 groups of rows that the same slices use. That is far better where most rows are quiet,
and worse where no two are alike. Later trials do as the best model did.

In each *generation* every searcher runs one trial, whose budget is in nonzeros. The last quarter get a tenth more time, and are then left out. The best models of four lineages are stored on two machines. The search ends:

- when four trials, and half as many as a generation has, have come within 0.05% of the best; or
- after 3 generations and 20 trials. These fall in proportion above rank 32. The trials rise to 40 at low ranks, or above 50 million nonzeros.

**A warm start** first fits a sample with the earlier patterns held fixed. Under `poisson`, it does not search if they explain within 1% as much as before and the margins have hardly moved.
Otherwise it keeps them unless a trial from them is 0.5% better, or better at all if a pattern has lost half of its share. If new or much grown labels hold 0.5% of a mode beyond twice what has gone, a trial may be 1% worse.
At the export, each component takes the number of the earlier one that it is most like, leaving out modes whose labels are mostly new. The result marks those that have become something else.

### Faint patterns

In a dense table of large counts, the null model may leave less than 0.005 of loss for each count. EM would need about the reciprocal of that many passes, and float32 cannot show its gains.
The loss is then nearly a weighted sum of squares. So a trial is non-negative alternating least squares, private rows take Newton steps, and the gauge is in float64.

- That holds under `poisson`, `negative-binomial`, `beta`, `gamma` and `rayleigh`, each with its own weights, and with a ridge.
- Where a grid shares the slices among blocks, their rows start from the mean of the blocks' own optima, and a fit can end up to about 1% short. So it ends as `stopped`.
- Beside giant slices the gauge is in float64 too. If they hold over about ten million times the others' counts, or hubs about 3,000 times (800 if they are in two modes), a fit can rest far short, so it ends as `stopped`.

### Training

The center is the sum of the blocks' latest expected counts, and a worker proposes how its own have changed. Under other losses it is the weighted mean of their latest rows, which the owners keep.
So a step can leave blocks out, and the fit still rests where synchronous steps do.

| Method | Proposes | A step waits for |
|---|---|---|
| `elastic` | Its counts, from steps that a spring holds to the center | 75% of the blocks with 70% of the nonzeros, and then 1.5 times as long again, unless the rest were late last time |
| `average` | Its replica, with no spring | Every block |
| `sync` | One mini-batch's counts | Every block |
| `tied` | Its replica. Worker and center move toward each other by `--pull`, 0.9 / workers by default. | As `elastic`, but every block under a log link |

A late proposal holds the center back. So `elastic` also waits:

- in an epoch's first step, and in refits. But a slow block cuts a Poisson fit's first pass short, from 32 slices a shared row, and drops its period at rest;
- for a late block, once its share of the nonzeros times the steps that it has missed passes 0.75;
- for ever more of the nonzeros, up to 97%, as a Poisson fit creeps on;
- under other losses, for every block where the grid shares the slices.

A value given with `--period`, `--batch` or `--pull` holds for all of training. The search chooses its own. Otherwise:

| Setting | Rule |
|---|---|
| Period | One pass; 2 or 4 under the other non-negative losses, if an exchange takes as long as 3 or 10. A cold fit of `elastic` or `sync` starts on a share of the slices that doubles from the third step on, if a share has 160 slices for each row of the next mode and 4 million nonzeros a block. |
| Mini-batch | A sixteenth of the block, or 8 nonzeros for each shared row if that is more. For `sync`, the block. |
| Momentum | A period starts beyond the center by 0.85 to 0.95 of its latest move, and under `elastic` and `sync` by 0.85 of the latest plain step as well, and by 1.5 of the move in a cold fit's third and fourth steps. It restarts when the loss rises. `tied`, late blocks and periods under a pass have none. |
| Step | The running average's memory is a quarter of a pass. Each plateau doubles it, until a replica goes at most 30% of the way to its block's own optimum. |
| Pull | The ratio of a block's noise to the center's move, as the workers measure them, between 2.5 and 1,000 |

An entry of the replica is

    center + (average − center) / (1 + pull × mean entry / center)

in the block's expected counts, so the spring holds the noisy, small entries hardest. **It has no effect where a period is one step**, as by default under `gaussian`.

A worker rests while its exchange is under way, since [stepping on](training.md#hiding-the-exchange) saved no time.

If a loss or a row is not finite, or the loss ends up worse than the null model's and than at the start, the job returns to its latest version with half the step.
After 8 such setbacks it refits the private rows of its best version, and ends as `stopped`. It fails only if no version is better than the null model.

### The stopping rule

With each pass, every worker reports the center's loss on a fixed sample of its slices: a sixteenth of the tensor, but 1 to 67 million nonzeros. It also
reports the gain over the null model in up to 512 groups of those slices, cut once by activity and once by main component.

The pace is the slope over the last third of the rounds, for each synchronous pass that the steps are worth. The fit is at rest when 200 passes at that pace would gain at most 1% overall, and 12% in every group.

- The overall pace counts as measured. The fastest group's is taken to go on falling as it lately has, at most as one over the passes so far, unless a Poisson tensor has under 32,768 slices and some group's gain is negative.
- Gains are counted from a null model that is raised by what rounding hides, so a fit with nothing to explain ends at once. That is about 0.01% of a slice's counts in Poisson's float32 kernel,
  and otherwise at most 0.01% of the root of its deviance times its size. Neither depends on the unit, or on a constant in the loss.
- Noise counts against the fit, by two standard errors of the slope. Except under `poisson` and `gaussian`, the window is at least three rounds. After a recovery, the new ones must also be at rest by themselves.
- A log link that draws its zeros is taken to explain at least 1% of the deviance.
- The window reaches back to the latest exchange of blocks that hold the center back, and momentum that they undo does not count. Their proposals must be of whole passes at the final step size.
- A gauge tells of the center before its step. So when the next is expected to show rest, the last refit takes it, and the fit trains on if it does not. That needs `poisson` with private rows.
- From 16.8 million nonzeros a thread, the blocks *look* instead: they gauge without a pass, which counts as an exchange. The last refit then also gives the score.
- A fit of that size that is near rest after its first whole pass may estimate the next three, from how the counts of a sixteenth to an eighth of the slices change. Each counts as two thirds of a pass in the pace, and a cold fit needs two. That takes 1,280 slices for each label of the longest shared mode, and no time limit.
- Rest needs two passes after a share. Shares, looks and estimates end where an exchange outlasts a pass.
- After 3,000 passes the job ends as `stopped`.

No pace shows what lies beyond a saddle. Leaving those is the search's task. Convergence has the audits.

### The kernel

One C source is built for AVX-512, AVX2 and four-float portable vectors, and one is picked at run time. `benchmarks/kernel.py` times them.

A node usually has one block and one thread. Where a Poisson tensor's shared rows exceed 2 MB, and a block would have fewer than 32 nonzeros for each,
several nodes of a host share one block. Its worker then uses their cores on one replica, and takes one mini-batch a pass. `--grid` turns this off.
[journal/large-modes.md](large-modes.md) has the measurements.

## Loading, relays, the tree and leading

[Why](one-tree.md).

1. **list.** One node a machine lists the input; on a local cluster, and for objects, the workers share that out. The files, their fingerprints and the schema go to the ledger.
   A machine answers with its files and the stamps of the data folders that its search passed, or that it cannot tell. `listing/verdict.py` decides from that whom to wait for.
2. **survey.** Up to 32 pieces are sampled, to choose the grid. The short modes' labels that were seen are told to every node, and travel as numbers.
3. **shuffle.** Free nodes take pieces and send each row to its block, with its time unfolded (`tensor/scatter/`). Rows are squeezed between hosts, and share memory on one.
   They wait in a lane for each bucket, and every 128 MB become tiles (`tensor/tiles/`).
4. **labels.** A block that has all its rows opens its tiles, bucket by bucket: it settles equal rows, folds the time, and sums each cell (`tensor/blocks/`). The blocks' label counts decide the shards.
5. **build.** Blocks offer their labels to the shards' owners, who merge them into dictionaries and hand those back while they save them. Each block
   numbers its labels by them. The layout is committed, with a hash of each block. With `--unknown`, each block also gets its part of the mask (`load/masking.py`).

Simple Parquet pages and text without quotes are decoded in C, and Arrow reads the rest. `verify` has Arrow decode everything. A node spills the tiles, entries and private rows that it has no room for (`model/paging/`).

A row crosses the network once. Offers and dictionaries travel through rows, as do the rows of a small input, or among over 256 nodes.

If the rows of one key would not meet in a slice, the keys are shuffled first, in the same way but by their own hash. Readers then ask the keys' holders which rows to pass over (`tensor/repeats/`).

Each block keeps *receipts*: how many rows of each piece it has. It takes a chunk only if that continues them, and is opened only when they cover every piece.
Blocks and receipts outlive an epoch. The next coordinator asks for them, and has each piece read from where its blocks stopped. So the first failure costs one reading.
From then on, if memory allows, readers keep their chunks (`load/resending.py`) and a large job has four blocks a node. A further loss costs that node's pieces, and its blocks are built on several.
A shuffle also takes in new machines (`newcomers.py`), and quick nodes borrow the files that only a slow one has (`borrowing.py`).

Blocks are copied to their triples beside the fit, and each copy is entered in the ledger. That begins at once after a failure or a drain,
and otherwise when the fit has taken half of the load's time, or 30 s. A thin link between zones puts it off by up to ten minutes. On one host it needs a failure. When every block and dictionary, and a warm start, has all its copies, the job says `loaded`.

### Relays

The workers form a *mesh* (`mesh.py`): one row up to 32, and else about a square. A node talks only to its row and column, which among 512 are 44 peers. On separate hosts it keeps
those connections open, so that no job waits for TLS handshakes. A shard that more nodes touch than a row holds has relays. Workers reach any other shard directly, so a job with few blocks on over 32 nodes opens new connections, also after an owner is lost.

| Role | Which node | What it does |
|---|---|---|
| Owner | One in each column, on a diagonal. A lost owner's rows go to the next in its column. | As above |
| Relay | In each other row, the node in the owner's column | Holds its row's staged parts for that owner. Given the exchanges that a step names, it returns their sum, then reads the new rows once for all of them. |

A part at a relay is staged like any other, so an exchange is still in the center exactly when a step names it. Under losses other than Poisson it replaces its block's last one there (`terms.py`).

With zones, or machines of several nodes and over 250 kB of shared rows, relays go by place (`routes.py`): one on each machine or for 32 nodes, and above them one in each other zone.
So a zone sends one sum and gets one copy. Only proposals with a curvature for each row are passed on singly.

### Full links

A message over 4 KiB to another machine is sent in frames, and each waits for the node's budget (`budget.py`): the bytes that the node gets through in 25 ms, in all and to each machine. The path's own delay is added: two round trips, a queue that even its quickest frame met, or the queue into its own machine. After a loss it grows slowly.
So a machine's nodes together queue about that much of its link. Exchanges and messages up to 16 KiB get four frames in five, and heartbeats never wait. TCP's acknowledgement frees the budget, so a handler may forward.

A call fails when its connection has stood still for 3 s and no full packet has passed on another to the same node (`starvation.py`). Otherwise the connection is only starved, and is kept for up to 15 s.

### The tree

The leader is its root (`tree.py`). Up to 32 nodes all speak to it. More are grouped, first by machine and then as the mesh's rows are, until at most 32 groups are left.
The first node of a group that is present speaks for it. Groups come from the roster, so neither a lost node nor a new leader moves anyone else.

| What travels | How |
|---|---|
| Calls (`forwarding.py`) | Down, packed together. Replies come back together, or as one sum if the request has an `add`. A call that does not get through is repeated directly. A sum names its calls, so none counts twice. |
| Heartbeats (`following.py`, `branch.py`) | Up, twice a second, with only what has changed. A parent calls for them, and vouches for its nodes. While its parent is silent, a node also goes to the leader. |
| Ready exchanges (`announcing.py`) | Up, with the sum of their reports (`tally.py`). |
| Which files may be deleted (`sweeping.py`) | Each node asks the one above it, which asks once for all below. |

The tree decides no result: nodes refuse other epochs, and apply each step once, whichever way a request came. The coordinator still handles each block's place, sequence number and checksums.

### Leading

The leader rewrites the lease twice a second. A node takes the lease when its heartbeats go unanswered and the lease has stood still for its length.
A successor takes it at once if the leader's port begins to refuse, and after one missed renewal if its machine answers no ping. Two nodes may both believe that they lead; epochs keep that harmless.

The leader stops rewriting the lease while it hears fewer than half of the nodes, has set itself aside, or has only stalled jobs, so that a better placed node can take over.
While the ledger is slow, a leader that can be reached gets a longer lease. Only successors watch the lease closely. The others wait for the new leader's call, and go to the ledger only if none comes.

Heartbeats never wait for the ledger. They name the peers that a node cannot reach, and its silent neighbours, which shortens the wait for those.
The leader does not wait for a node whose port refuses, or whose kernel answers no ping (`nodes/vanishing.py`). When a cut lasts, the leader sets aside the end that is cut off from more machines, which can be itself.

A leader or successor that sees the ledger go back writes that down, and every leader then stalls until the operator consents (`witness.py`).

Every job that has not ended has a coordinator on the leader. The leader also replaces lost copies, and tells the nodes which files they may delete.

### Sharing the cluster

Each epoch's view is the job's share (`allocation.py`), whose size follows the rules for users. A job's first epoch lists its input on all
nodes, unless it was uploaded. The record names the workers, so later epochs and leaders keep them and replace only the lost. New workers are the least busy nodes, a triple at a time.

`fairness.py` orders the line: jobs with priority come first, and submitters take turns. On each node, `precedence.py` says whose threads stand still.

Each check of a job's memory reserves it by host, and a job that waits for memory gets it before any later one.
A job that would stall on its share, for memory, disk or a file, first tries again on all nodes.
When disks refuse a file, the next epoch adds the roomiest nodes as keepers (`refuges.py`).

### Recovery

Whatever goes wrong, the coordinator raises the epoch in the job's record and chooses a new view. Each node answers the epoch's first call with
the files, blocks and trials that it has, and with the step of the rows that its workers last read. Beside those rows a worker keeps the coordinator's
snapshot of that step: the sequence numbers and the controller's memory.

| What is left | The epoch starts from |
|---|---|
| Workers with all shared rows as of one step after the latest version | The newest such step. A block whose private rows are lost, or are not as of that step, refits them before it trains. No version is saved until then. |
| No such step, or the fit diverged, or lost private rows are not of the slice mode | The latest version |

Replicas are made anew from those rows, so a survivor loses the period that was under way, but keeps its momentum.
A job also ends its epoch to leave a machine that is slow (`nodes/speeds.py`) or stopping (`jobs/moving.py`). Lost dictionaries are made again from the input, and taken if their checksums match (`train/relabelling.py`).

Nodes refuse anything from another epoch, and every write to the record
swaps on its revision, so a node or coordinator that wakes from a pause can do no harm. A job that stalls keeps its epoch while it watches for
a change of nodes or a copy that appears (`stalls.py`). Promises has the timings.

### Dealing

Where whole blocks would load the nodes unevenly, an epoch deals ranges by the nodes' paces (`dealing/deal.py`). Each node joins its ranges into one block, and training runs on those as on any grid.
Ranges come from other nodes' memory, and their private rows with them. A block that is in none is first brought back whole. Copies and versions are put together again, and stored by the ledger's layout.

Ranges move only between epochs. For new or uneven nodes, training pauses after a step, once the new ones have fetched their ranges (`pacing.py`).

## A job's nodes

[Why](jobs-side-by-side.md).

| Job | Its nodes, if it is alone | If others are there, or ran side by side in the last 30 s | Waits for |
|---|---|---|---|
| Large | All | One for each 2 million rows. It leaves up to half to small jobs. | Any other large job |
| Small | One for each 5,000 rows; at least 4, or 6 for each of several ranks | Of those, 7 to 14 for each rank, or one for each 2 million rows if that is more | A place on each of its nodes |

A job also gets the nodes that `--grid` or `--owners` call for, the machines that alone have its files, and all if it needs their memory. It waits while other jobs hold memory that it needs.
It keeps its nodes, so small jobs that come after a lone large one share them.

One submitter's jobs of one kind start in the order of submission, after any that are already loaded. Small jobs of which one has four times the other's rows, plus 300,000, are of two kinds. `assign` is a job. The sums for `anomalies` take their turn too, but pass stalled jobs.

## The upkeep of a dataset's files

[Why](keeping-datasets.md).

A dataset's files are repaired, spread over zones, scrubbed and drained as a job's are, and `forget` refuses a machine that may have their last copy.

| When | Then |
|---|---|
| An add fails, as on a bad file or full disks, or is cancelled | Its files go within seconds. If its commit came before the cancellation, it is in whole: `dataset show` tells, and repeating the add is safe. |
| A change replaces files, or the dataset is deleted | The old ones stay until every job that began before it has ended. A stalled job keeps them too. |
| A rider is erased | It is *pending* until those jobs have ended, and every machine has removed the old files or was named to `cluster forget`. `dataset show` names both, and the earlier jobs whose labels and results may still hold the rider. |
| A forgotten machine, or an old disk, comes back | It is swept like any other. Wipe a disk that never does. |
| A machine is lost | Its files get new copies at once: on any machines and last copies first, if others have just vanished. Jobs that begin or recover then wait up to 15 s for a dataset with last copies. The spare ones go once it is back, and the copies that stay have been read. |
| Machines join, or are forgotten | After 20 s the files move, so that each triple holds one range of the riders in all weeks. That may be most of the files. While a job runs, moving takes a fifth of the time. After much growth, nodes are `catching up` until each file has a copy far from the others. A disk with under 4 GiB free, or less than a smaller dataset's size, is given none. |
| Every holder of a file is down | `status` counts the files that are out of reach, and a job that needs one stalls. Meanwhile only an erasure or a deletion removes files. |
| Every copy of a file is lost | The stall names its dates. Fits of other dates go on. Cancel any stalled change, unload that week, and add its files again. |
| The disks are full | An erasure fails as an add does. A drop `--before` a Monday needs no room. |
| The ledger goes back | Later changes are undone, erasures too, and `status` says so. Their files stay until later changes take their numbers, or something is erased. But if they had removed files of the ledger's version, the dataset goes on from the version that the disks have whole, up to 63 changes later. |

Scrubbing reads at most 50 MiB/s on a node. A dataset of over 86 GB a node is scrubbed more rarely than every 12 hours, in proportion.

## The simulator's seeds and checks

[Why](simulator.md).

With `--datasets`, users add, drop, erase, fit and delete, and a plain list of rows follows each commit. Seeds from 400,000,000 (and 900,000,000, with zones) also have slow machines, notices and sums by place.
`test_spilling.py` runs the same faults with everything spilled.

A seed takes about a quarter of a core-second. [The journal](fault-tests.md) has the runs so far.
Any change of timing gives a seed another story, so what a rare seed finds is scripted in `test_rare_meetings.py`, and must fail there with its bug put back.

### Faults

A fault strikes at a random time, or at the moment when a chosen kind of request, reply, file or ledger write arrives.

| Part | Faults |
|---|---|
| Processes | Killed (one or several), power lost (one machine or all), paused, slowed, destroyed, joining, drained |
| Network | Messages lost, repeated, reordered and late; partitions; one-way cuts; firewalls that let replies pass |
| Disks | Empty, old, full, slow, failed; damaged files; unsynced files lost with the power |
| Ledger | Outages, also for one node; swaps that time out and land, at once or up to 6 s later |
| Clocks | Rates from 0.8 to 1.25; wall clocks hours apart, and jumping |

Two seeds in seven arrange their few nodes in rows, with relays. Those, and every fourth seed, have a tree of several levels.

Every job counts as large, except from seed 1,000,000,000 on. There three to five small jobs and a sum for `anomalies` run side by side, on up to 9 machines.

Seeds from 500,000,000 to 999,999,999, and from 1,500,000,000 on, declare zones and cut the power of one.

Every third seed adds faults that leave a node looking healthy: cuts that spare the leader or the heartbeats, hung disks, bad
sectors, a lost mount and reads of the input that hang. Some of these seeds have up to 12 machines.

Then the faults stop. In about a quarter of the seeds one machine stays faulty, and the jobs must end all the same.

### Checks

Jobs fit a real Parquet input of 160 rows with a model that counts (`counting.py`). Each block has a column of the center, which
holds the serial number of the block's last exchange only if each of its exchanges was added once.

| When | What `checkers/` requires |
|---|---|
| A worker reads | All its rows are of one step, with every exchange counted once (P2). Its block has exactly its entries. |
| A version is committed | Every file was durable on two machines, and it descends from the version before (P1). Its numbers agree with its manifest (P2). Its loss equals a recomputation from its files (P3). |
| A record is written | History only grows, an ended job stays ended, and only the final center is `converged` (P3 to P5). One large job with priority works at a time, and one without. |
| A file is deleted | The ledger does not keep it (P1). |
| An owner is down | The job stops saying `running` (P4). |
| An export ends | Every row and weight is that of the stated version (P4). |
| Faults have stopped | Within 180 s, and a period for each generation of its search, each job ends, or is `stalled` with every copy of a needed file gone. Results export, copies are replaced, and no file, epoch or task is left over. |
| Always | No internal error, and no warning in a log. |

## Costs of the ledger and the transport

[Why](transport.md).

Over loopback, on a busy 32-vCPU AMD EPYC (Zen 4). Performance has whole jobs.

| `benchmarks/ledger.py`, three members, five trials | New ledger | With `--entries 300000`, 25 MB of log |
|---|---|---|
| A write; a read | 4.1 ms; 4.3 ms | |
| Reads a second, 64 in flight | 2,400 | |
| Ledger away after its leader is killed or paused | 1.6–2.0 s | 1.6–2.0 s |
| A restarted member serves | 0.9–1.3 s | 3.6–6.4 s |
| A wiped member serves | 1.4–2.6 s | 1.4–8.1 s |
| All serve after a power cut | 1.6–1.9 s | 4.9–7.3 s |

| `benchmarks/joining.py`, 512 nodes on three cores, one run | Until all have joined | Requests to etcd | Entries in its log |
|---|---|---|---|
| The first start | 13 s | 1,125 | 93 |
| After a power cut | 19 s | 1,997 | 77 |

| `benchmarks/transport.py`, two processes | Local cluster | TLS |
|---|---|---|
| Empty calls a second, 128 in flight | 23,000 | 14,000 |
| Calls of 25 KB a second, on 128 connections | 13,600 | 6,700 |
| Calls of 4 MB | 520 MB/s | 350 MB/s |
| Opening a connection | 1 ms | 14 ms |
| Memory a connection, both ends, after bulk data (without the kernel's buffers) | 9 KB | 117 KB |

## When `verify` disagrees

`verify` recomputes the loss in float64, without the fit's decoders, shuffle or kernels. It ends with status 1 in these cases:

- The loss, the null loss, the saturated loss or the total differs by over 1e-6 of its size, with [allowances](#verify) for float32 factors and sampled zeros.
- The fit differs by over 1e-5, is above 1, or is not finite.
- The number of nonzeros differs, or the input has a label that the result lacks.
- A sampled loss is far from an independent sum, or its standard error differs by over a fifth.
- A sampled fit cannot be confirmed to within 0.01.

## Special cases of the algorithm

- With ten blocks or more and 16.8 million nonzeros, the slowest tenth [cut their passes short](the-slowest-machines.md) from the second whole pass on. Such a block moves its counts by the part of the pass that it has made, and goes on from there in the next period. The cuts end if the counts would lag by over 1/16 of a step on average.
- A tensor is **wide** if a shared mode has over 32,768 rows. Its search is one generation of at least three trials, which begin on the 16,384 busiest rows or on groups. A searcher holds at most the 131,072 busiest rows of each mode, and under a signed loss only those that carry 90% of the squared margins. Training starts the other rows as it does new labels.
- Where steps sample their zeros, groups hold at least 256 slices, which hides the noise of single ones. So a tensor of up to 16,384 slices goes on from its first convergence with **thorough** steps, until all 512 groups converge. These visit every cell if there are at most 4 million, or 33 million under a log link. Otherwise they draw far more cells than before, and the job ends as `stopped` if 300 such passes bring no convergence.
- Under a log link with sampled zeros, $G$ counts as at least 1% of the deviance. From 16.8 million nonzeros a thread, a Poisson fit that is near convergence after its first whole pass may estimate the next three from a sixteenth to an eighth of the slices. Each counts as two thirds of a pass in the pace. A block with a very busy slice makes real passes.
- A slow Poisson fit of under 32,768 slices goes up to twice as far if some group has gained little.
- The search ends when at least four trials are within 0.05% of the best, or after three generations and 20 trials, or up to 40 on a very small or very large tensor. With 12 searchers or more, two generations are enough.
