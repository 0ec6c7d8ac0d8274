# The refresh on 16 machines

**The questions.** How long does the weekly refresh take with three copies over a network, on free links and at 1 Gbit/s? And is the [false stall](raw-taps-on-16-machines.md#the-stall) gone, when two loads follow each other on full links?
One machine cannot tell: it keeps two copies without a network, and that stall was seen only on separate machines.

**The answers.** The refresh takes 29 to 30 s on free links and 51 to 53 s at 1 Gbit/s, against aims of 15 and 30. A cold fit of the files takes 46 to 54 s, against 25.
The long stall is gone, but **each capped fit of the files still showed one or two false stalls of about a second.** The capped refreshes had none.

## The method

Commit 4f8a3dfb ran as [before](raw-taps-on-16-machines.md#the-method), on other VMs of the same kind, with the same 5.4 billion rows and five later weeks of 680 million. The input was not evicted from the page cache, and 6a687fa was not run again.
Every job took one epoch. Each add gained the generator's count, and each fit had the dataset's rows as its total. `verify` was not run.

| Refresh | Seconds | Add (shuffle, write) | Drop | Warm fit (open, train, save, export) |
|---|---|---|---|---|
| Free links | **30.2** | 9.2 (4.2, 2.5) | 1.6 | 19.4 (3.8, 3.9, 0.8, 7.3) |
| | 28.6 | 9.3 (4.1, 2.4) | 1.2 | 18.1 (3.5, 4.4, 0.8, 5.7) |
| | 30.0 | 8.7 (3.9, 2.5) | 1.7 | 19.6 (3.6, 4.2, 0.9, 7.4) |
| 1 Gbit/s | **53.0** | 18.9 (9.6, 7.2) | 1.7 | 32.4 (3.5, 5.3, 2.9, 16.2) |
| | 50.8 | 16.4 (6.4, 7.5) | 1.7 | 32.7 (3.6, 5.2, 2.9, 16.5) |

Adding the first eight weeks took 51.7 s, and their cold fit 20.6 s.

| A cold fit of the files | Seconds | List and survey | Shuffle | Labels and build | Search | Train | Save | Export | Bytes a row | Stalls |
|---|---|---|---|---|---|---|---|---|---|---|
| Free links | **53.5** | 1.9 | 24.9 | 3.6 | 6.8 | 8.9 | 0.9 | 5.0 | 17.9 | 0 |
| | 47.6 | 1.6 | 20.7 | 3.5 | 7.3 | 6.2 | 0.9 | 5.7 | 18.1 | 0 |
| | 45.8 | 1.7 | 19.8 | 3.1 | 3.8 | 9.6 | 1.1 | 5.0 | 18.1 | 0 |
| 1 Gbit/s | 91.0 | 1.8 | 38.5 | 4.3 | 11.0 | 13.8 | 4.3 | 15.6 | 20.1 | 2 |
| Then at once with a key | 98.6 | 2.7 | 45.8 | 4.6 | 7.7 | 15.7 | 5.1 | 15.8 | 22.3 | 1 |

The busiest link's bytes need 62 and 68 s under the cap, so those fits take 1.47 and 1.44 times that, against an aim of 1.3.

## The stalls

Three `Deliver` calls timed out in the two fits, where 436 did before. The first came 15 s into its shuffle, which is how long a starved connection is kept. Each stall showed while that call was being repeated, and nobody was set aside.

## Where the time goes

The gains are estimates.

| Bottleneck | Evidence | What to try |
|---|---|---|
| The export | 2 GB go to one client: a quarter of the refresh, and 16 s under the cap | Nodes that write to shared storage, which this run did not have |
| An add's links idle while it computes | Under the cap they carry 66 to 69 MB/s on average | Send files as they fill. Here a node's week is 33 MB, so most of it leaves at the end. |
| Half of the cores idle in every shuffle | 5.3 of 8 are busy in a long one, and 3.8 in an add's | One message for each machine |
| Copies of blocks beside the search | From files, search and training take 13 to 16 s. From a dataset, which copies no block, they take 6. | Let the copies yield the cores, or begin later |
| Commands | Each takes 1 to 1.4 s beyond its job | One command that adds, drops and fits |

A mistake: five fits first ran without `--cluster`, on the client's machine alone, and cost five minutes of the cluster. The rehearsal had not used that line of the script.

## After a fix

A connection that is closed as starved, though its path was proven, no longer counts as a cut. Does that end the stalls? They were never seen on one machine.

**It does not.** Commit e8e2e089 made three capped fits in a row, each in one epoch and with the exact total. Nineteen calls were repeated in all.

| Seconds | Shuffle | Stalls | Ratio to the busiest link's need |
|---|---|---|---|
| 116.0 | 58.3 | 4 | 1.89 |
| 117.1, with a key | 56.9 | 1 | 1.73 |
| 111.0 | 58.5 | 1 | 1.82 |

These were other VMs, of which some lacked AVX-512. Whether the longer shuffle is theirs or the code's is not known, since the earlier commit was not run beside it.
The cause was [in the budget](losses-on-full-links.md).
