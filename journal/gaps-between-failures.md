# What must fit between two failures

The search had become five times as short, so the cost of repeated kills (repeated-kills.md) had to be measured again. We also asked whether failures can hold any stage for ever,
and whether a job keeps the promise of `loaded`.

## The benchmark had spared the load

Its first kill came after 3 to 5 s, and the load now ends after 2. The first kill now comes within a second of the submission.

About 300 million nonzeros (4,050,000 riders) and 32 nodes on a quiet machine of 32 cores. Five seeds, the two commits in turn, every answer verified; medians and ranges:

| Commit | Clean | With kills | Kills | Ratio |
|---|---|---|---|---|
| 56597c8 | 18.6 s (18.1–20.6) | 22.4 s (20.8–22.9) | 5 or 6 | 1.20 (1.01–1.27) |
| 738f06b | 8.6 s (8.3–8.9) | 11.1 s (8.4–12.4) | 2 or 3 | 1.28 (1.02–1.38) |

Both are well within twice. The gain is the clean job's: a kill costs about what it did, under a second on average, and so weighs more in a shorter job.

To find where it breaks, we took cores away from 8 nodes with 74 million nonzeros. Single runs on a busy machine, not verified:

| Nonzeros a core | Clean | With kills | Exchanges | Where the time went |
|---|---|---|---|---|
| 9 million, as in the target | 6.8 and 7.9 s | 7.1 to 11.3 s | 9 or 10 in both | One more reading of the input |
| 37 million | 15.6 s | 29.3 s | 9 and 18 | Training |
| 74 million | 35 s | 110 s | 9 and 14 | 54 s of rebuilding blocks, through 12 epochs |

A recovery from a copy takes 0.15 to 0.4 s. The extra exchanges cost more. An epoch begins without momentum, and the stopping rule's extrapolation needs four rounds of one epoch, so a job with
short epochs trains until its pace itself is low. Its fit is then a little better: 0.3118 and 0.3120, against 0.3115 and 0.3116.

## The stopping rule

Small planted tensors in one process, with a new controller and new replicas after every few steps. Steps until `converged`, where a dash is over 200:

| Loss | Clean | Epochs of 1 step | 2 | 3 | 5 | 8 |
|---|---|---|---|---|---|---|
| Poisson | 7 | – | 7 | 9 | 8 | 7 |
| Gaussian | 4 | – | 5 | 4 | 4 | 4 |
| Huber | 12 | – | – | – | 15 | 13 |
| Bernoulli odds | 42 | – | – | – | 40 | 37 |

Each that converged is within 0.00002 of the clean fit. Below those lengths only the limit of 3,000 passes ends the training.

We set out to carry the last rounds in the controller's memory, and did not. Half of a round's groups are ordered by the likeness of a replica's first rows, so they mean something else in the
next epoch. And a lost block's refit moves the loss by an amount that could cancel a round's gain. Both could give a wrong `converged`, which is worse than a late one. The last refit and
its save must fit into one epoch in any case.

## The search

Simulated, with trials of 8 s on 8 blocks and a kill every 2 or 4 s: the search ended after 10 to 16 s in all six runs. Nothing was changed.

## Rebuilding

While a lost block is read again, the survivors store theirs. On a starved host neither ends before the next kill, which takes another block without a copy. We tried the copies first, for at most 3 s
(`experiments/copies_before_the_rebuild.patch`), with kills from the end of the load on:

| Cores | Seconds of recovery: side by side | Copies first | Whole job: side by side | Copies first |
|---|---|---|---|---|
| 1 | 13.3, 33.8 | 12.8, 19.6 | 79, 91 | 71, 92 |
| 8 | 1.3, 1.5, 1.9, 2.2 | 1.8, 1.9, 2.5, 3.3 | 6.8 to 8.4 | 7.3 to 13.5 |

It helps only where the job is slow anyway, and costs where it is not. Side by side stays.

A load whose reading outlasts every gap ends only when a kill happens to spare the blocks. A second draft of each block on another node would mend that, at twice the rows' memory. It was not built: at
74 million nonzeros a core a pass already takes 1.3 s and a save 2 s, so the end of the fit would be the next thing not to fit.

## `loaded`, and machines that are away

Simulated on 8 machines with the input on their own disks: each in turn lost power or was paused, with and without a tree. The job always ran again within 6 s, no block crossed the network, and the
machine's return caused no stall, no takeover and no pause in the steps. With an owner killed, a machine paused, the coordinator killed and another machine lost, 2 s apart, the job ran for good
8.4 to 9.9 s after the first (18 runs on 6, 12 and 40 machines).

One promise was broken. A client sends a warm start's rows to two machines, and `loaded` did not wait for their third copy. A warm job that lost those two stalled for good, in four runs of four. It now waits,
and the simulator checks that in every run.

## Killed clients

`fit` and `demo` were killed alone, with their process group, and with all their descendants. `fit` left nothing, or in the last case a folder that the next command in that place removed. `demo` left its
generated input every time, and now uses the same kind of folder. A client that was killed while it uploaded to a standing cluster left its files there for 10 minutes, as promised, and then neither files nor a job.
