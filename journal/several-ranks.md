# Several ranks in one job

Analysts chose a rank by running `fit` again and again, which loads the tensor each time, and by a figure that rises with the rank even on noise. And at rank 32 only a third of the
components recurred from seed to seed, with nothing to say which. Timings are in [results](../docs/results.md#several-ranks).

## Where the ranks live

| Design | Why not, or why |
|---|---|
| A job for each rank, sharing blocks | Blocks, dictionaries, retention and the queue are all by job. Sharing needs counts of references across records, and no write can swap two records. |
| One job, the ranks training at once on parts of the cluster | Every rank needs every block, so each part needs a whole copy of the tensor. Training uses all cores anyway, so nothing is gained. |
| One wide center, the ranks as groups of columns | The ranks converge at different times, and every kernel would need to know the groups. |
| **One job; searches side by side, then each rank trains in epochs of its own** | An epoch already starts from the ledger alone. Owners, workers and steps did not change. |

Only the last was built; the others were rejected on paper. The record gains a flag on a manifest, for a rank's final version. The rank under way is derived from those flags, so there
is no cursor that could disagree with the versions. Version numbers rise through the whole job, so holds, exports and readers need no second key.

The best rank is committed again by an epoch of its own, even if it is the last. That is one path instead of two, and the epoch's inventory makes the job stall, and not converge, if that rank's files are out of reach.

One trap: the coordinator remembered in memory that a fit had earned `converged` and needed only a refit. Carried into the next rank, that would have ended it untrained. It is now kept by rank.

A search uses at most 32 nodes, and reaches its budget of 96 trials in 6 generations with 16. So the searchers are divided only into teams of 16 or more. That is covered in the simulator, and was not timed.
Otherwise a rank is searched as it would be alone: on 3 million nonzeros and on 297 million, all three fits were those of separate jobs to four digits.

What it costs: no version exists until every search has ended, the disks keep a version for each rank, and on a few nodes the only time saved is that of loading and exporting.
On the large tensor that should be about 20 s of 93, and 5 s were measured: fitting took 75 s against 59 s for the separate jobs. Each ran once on a busy machine, and the gap is not explained.

## Against a job for each rank

"Training uses all cores anyway" holds only for a large tensor. `experiments/ranks_as_jobs.py` fitted ranks 8, 16, 24 and 32 on 64 one-core machines, with two seeds. The fits agreed within 0.0005.

| Nonzeros | One job, seconds | Four jobs side by side |
|---|---|---|
| 30,000 | 8.2, 6.9 | 2.5, 2.8 |
| 3 million | 10.1, 8.8 | 5.2, 5.2 |
| 15 million | 9.4, 10.6 | 7.7, 11.7 |

The smallest had six blocks, and so one team for four searches. A job now has blocks enough for a team a rank. That was not timed.

Training side by side within one job is not built, and would gain the rest on small tensors. It needs a session, a line of versions and a point to resume from for each rank at once, where today an epoch has one of each.

## Stability

Superseded by [stability](stability.md), which compares lineages at the end of the search.

The first generation's trials are independent fits that are already paid for. Their rows lie in the searchers' memory, which a failure clears, so up to eight are stored until the search ends.
Matching eight models of 12,000 × 168 × 9 at rank 32 takes 35 ms on one core. The winner descends from one of the trials, so the closest is left out.

To judge the figure, the 3 million nonzeros were fitted at rank 32 with three seeds, on three nodes, so that each figure rests on two trials. Each exported component was matched with the other seeds' results.

| Reported stability | Components | Mean likeness in the other seeds | Of which 0.8 or more |
|---|---|---|---|
| 0.8 or more | 48 | 0.90 | 42 |
| Below 0.8 | 48 | 0.69 | 21 |

The means are 0.73 reported and 0.79 found, and the correlation is 0.45. So a high figure can mostly be trusted, and a low one is often too harsh: first-generation trials are poorer than whole searches.
Whole searches would be a truer test, at several times the cost. The figure is of the search's model, and does not see what training then changes.
