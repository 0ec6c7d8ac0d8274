# Asking a dataset without a job

`fit` and `assign` are jobs, which pin a version. `anomalies`, `verify` and `inspect` are not, and must still see one version.

| Option | Outcome |
|---|---|
| Make each a job | Every question would leave a record, and wait in the queue. Not built. |
| A pin for clients, with a lease | A client that dies would hold up an erasure. Not built. |
| **No pin** | All files come from one reading of the record, and never change. If one has been retired meanwhile, the command begins again, up to four times. |

The nodes sum the margins of `anomalies` from the files that they hold. `verify` and `inspect` fetch only the columns that they need.
`verify` on a dataset shares the tiles' reader with the fit, so only `verify` on the files checks the add.

The simulator found that a sum gave up on a node whose files were all damaged: each try removed one bad copy, and went back to that node.
A node now checks all its share after a failure, and names its machine as at fault, so the next try avoids it.

## Speed

One week of 25 million raw taps, 1.4 million cards and 12,000 stations at rank 32, on 2 cores of a busy machine. Seconds for the whole command, in three runs:

| Command | On the dataset | On the files | The start, on the files |
|---|---|---|---|
| `fit` (one run) | 9.0 | 12.5 | |
| `inspect` | 1.4 to 1.5 | 4.4 to 5.0 | 8.8 to 10.0 |
| `verify` | 3.8 | 6.0 (one run) | |
| `anomalies`, by station and weekday, with the earlier week | 5.5 | | |
| `assign` | 5.3 to 5.8 | | |

| Change | Its own gain |
|---|---|
| `inspect` reads a range of the cards' hashes, of about 4 million rows | It no longer grows with the dataset. The range grows if a filter keeps few rows, or a label or date is still due. |
| `inspect` surveys about 2 million of the rows that it reads | 7.3 to 4.7 s on the files. The survey was half of the time, and only gives a long mode's busiest label. |
| Closures are judged on all cores | `anomalies` 5.8 to 6.7 s before, and 4.5 to 5.4 after, alternately |
| Tiles are joined into batches of 262,144 rows | `verify` 3.3 to 3.9 s before, and 2.8 to 3.7 after, alternately |

A wrong guess: we scaled the sample's number of cards by its share, and got 8.8 million for 1.4. The sketch keeps the lowest hashes, and the sample is the lowest hashes, so it already estimates the whole.

## At full size

From those figures we had extrapolated 6 s for `verify` and 8 for `assign`. **They took 54 and 26.** The client did its work in threads, which scale on 2 cores and not on 32.
We take the interpreter's lock and the shared heap for the cause, and did not tell the two apart.

`benchmarks/weekly_commands.py`: 375 million taps of 22 million cards, on 32 vCPUs of an EPYC. The columns are from two such machines, and not alternate. Other work made the fit itself quicker between them.

| Seconds | Before, one run | After | Aim | Limit, by calculation |
|---|---|---|---|---|
| `fit` of the dataset | 10.5 | 8.8, 9.3, 9.2 | | |
| `inspect` | 1.7 | 1.2, 1.2, 1.5 | 2.3 | 0.6, which any command takes to connect |
| `anomalies` | 11.2 | 5.0, 5.0, 5.1 | 5 | 1.5: two weeks at 20 ns a row, and the judging |
| `assign` | 25.9 | 6.2, 5.7, 6.2 | 5, **missed** | 3.5: an opening, a refit and Parquet |
| `verify` | 53.6 | 6.2, 6.8, 6.8 | 5, **missed** | 2: 100 ns a row for the cells and the model in float64 |
| `assign` without input | 18.8 | 2.1 | | |
| `fit` of the files | 16.1 | 14.0 | | |
| `inspect` of the files | 54.7 | 7.8, 8.1, 8.0 | 3.5, **missed** | 2 |
| `verify` of the files | 49.6 | Not changed, and not run | | |

| Change | Its own gain |
|---|---|
| Worker processes, forked from a fresh interpreter | Most of the gain of `assign` without input, and of `inspect` on files. Forking the client itself is unsafe beside its threads, and `spawn` would run a user's script again. |
| `verify` takes a row group of the long factor at a time, with the same range of the tiles. The sum of a group's rows stands for them all among the absent cells. | None on 2 cores, 5.2 to 5.0 s. It is what lets processes share the work. |
| Closures are scored only for labels that lost enough to have one | The client's 5.7 core-seconds became 2.8 |
| Margins of stored rows are summed by their codes | The nodes' 4.8 core-seconds became 3.1, at a sixteenth of the size |
| A card's entries are ordered in C, and only long slices are tried for alike patterns | Those two were 47% of the assigning. Not timed alone afterwards. |

**Left.** `verify` of files, of another loss than Poisson, of under 10 million nonzeros or with a mask on the long mode still uses threads, as does `anomalies` on files without a cluster.
`assign` still saves, exports and rewrites its rows, where the nodes could write them at once. `anomalies` sums its two weeks in turn.

## Erasing a rider from a result

`erase` rewrites only the parts that hold the label, and leaves the other rows and the weights alone, so every other prediction stays the same to the bit.
Scaling the columns back to a sum of 1 would rewrite all 40 million rows, and still leave the rider's taps in the shared factors. What the columns lack of 1 is the sum of the erased rows, without a label.

## The weekly script's test

A model that did not write the change read it: `test_weekly_reruns.py` keeps every assertion of its own and of the removed `test_the_weekly_script`, allowing only for the jobs that add and drop, and now checks the dates and the total too. It is not weaker.
