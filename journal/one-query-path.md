# One path for queries

**The problem.** Four things read an input outside a job, each in its own way. Margins had a scheduler with its own shuffle of keys. `inspect` and `verify` fetched a dataset's tiles to the client, and `verify` spread them over a pool of processes. Files on several machines were verified by a MapReduce that users ran by hand, with four options, and it could not check the fit or the nonzeros where a cell had rows on two machines.

## Options

| Option | Outcome |
|---|---|
| Make each a job, as `assign` is | Not built. A job saves its list of files and writes its record, but a margin must still be had while the disks are full, and a test holds it to that. |
| Run the parts of a verification on the nodes | Not built. Every node meets most cards, so each would need nearly the whole long factor. |
| One scheduler in the client, with a function for each question | Chosen |

`protocol/query/scheduler.py` finds the input, borrows nodes and begins again after a failure. Margins and the census of `inspect` are added up in a tree. One exchange sorts rows by ranges of hashes, and serves both the keys and the cells of `verify`. Margins now settle their keys with the code of `verify`, so the loader's is no longer used outside a load.

`verify` sends each range of the long factor to one node, so the factor travels once. On a local cluster it does not travel at all: the request names the result's row groups, and is repeated with the rows enclosed if the node cannot read them. It still decodes files with Arrow, and has its own settling and float64 sums.

`changes` stays a job, since it needs a load's checks of the period and its busiest cards. It is cancelled once it has loaded.

## What each change gave

These are of one week of 42 million taps on four nodes, on a host whose load average was 40 to 85 on 32 cores. They are single runs, so they show only large differences.

| Command | Before, s | After, s | The change |
|---|---|---|---|
| `anomalies` | 8.8 | 4.1 | Cells are counted from the packed columns, and travel as bytes |
| `verify` | 8.7 | 5.7 | No pool of processes, and no tiles to the client |
| `inspect` | 4.3 | 2.2 | The same |
| `changes` | 8.7 | 5.0 | No search, training or comparison of components |

A command's own start fell from 2.3 s to 1.4 between the two columns, but for `changes`. That is a part of each difference.

A node spends about 280 ns a row on `verify`: a sixth to read the factor, a quarter to find the labels' rows, and two fifths to gather the cells and sum them.

## What is left

- **`verify` and `assign` miss their 3 s, and no one function is the cause.** On a week of 42 million taps, four nodes of a busy host spent 11 and 12 processor seconds, and the client 1.2 and 1.7. In `verify` the model's value at the cells takes 18%, and nothing else over 6%. Eight lanes in place of four left that loop at 44 ns a cell. In `assign` the passes over each card take 40%, and its canonical order 9%. About 1.5 s then go to an export that the client reads back and writes again, which nodes could write once.
- **The client's scheduler stays.** `verify` feeds each range's factor rows from the client as nodes become free, and a margin must be had on full disks, where no job can start. The leader already decides whose turn it is and which nodes a query gets.
- Files without a key are still shuffled for a fit without riders. Their exact count of equal rows needs them to meet.
- A range of `verify` was held in memory whole, so one card with a node's worth of rows did not fit. That is [mended for a dataset's cards](bugs/verify-held-every-row-of-a-giant-card.md).
