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

**The target of 5 s on a full-size week was not measured, and is probably missed.** That week has 1.7 times these rows for each of 32 cores.
If all scaled perfectly, `verify` would take about 6 s and `assign` about 8 (extrapolated). `anomalies` spent 3 s judging on one core, whatever the rows, and about 1.5 s summing.
`assign` is a whole job: 1 s to open, 2 s to fit the cards, and then a save, an export and a second writing of every row in the client. Letting the nodes write the assignment would remove the last two.
`inspect` is a sixth of a fit on a dataset, and still over a third on files of this size, of which it reads every row.

## Erasing a rider from a result

`erase` rewrites only the parts that hold the label, and leaves the other rows and the weights alone, so every other prediction stays the same to the bit.
Scaling the columns back to a sum of 1 would rewrite all 40 million rows, and still leave the rider's taps in the shared factors. What the columns lack of 1 is the sum of the erased rows, without a label.

## The weekly script's test

A model that did not write the change read it: `test_weekly_reruns.py` keeps every assertion of its own and of the removed `test_the_weekly_script`, allowing only for the jobs that add and drop, and now checks the dates and the total too. It is not weaker.
