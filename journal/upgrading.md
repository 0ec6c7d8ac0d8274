# A job that was running during the upgrade

The last release found its components while it trained. Today a search comes first, and is skipped once a job has a version. So a released job's version was at first simply trained on.
That opened, converged and verified, and a test on three clean components passed. Against a new fit on harder tensors it did not hold up.

Each job was stopped in the release at an early step, on three nodes, and finished by today's code. The tensors are from `generate --kind neighbourhoods`. One run each.

| Nonzeros, rank, options | Trained on | Searched anew | A new job |
|---|---|---|---|
| 3 million, 16, stopped at step 1 | 0.3268 | 0.3377 | 0.3374 |
| The same, at step 15 | 0.3306 | 0.3388 | 0.3374 |
| 145,000, 8, `sync` | 0.3780 | 0.3984 | 0.3984 |
| 145,000, 8, grid 1x3x1x1 | 0.3737 | 0.3984 | 0.3982 |
| 145,000, 4, `negative-binomial` | 0.3083 | 0.3285 | 0.3287 |
| 145,000, 4, `gaussian` | 0.0816 | 0.0816 | 0.0816 |

So the job now searches and trains anew, without loading anew. Dropping its versions would have been simpler, and would break P1. They stay, are given an objective, and compete as the best version does in any job.
The cost is one fit's time, once, even for a job that was nearly done.

## Testing it

Stored fixtures would hold a machine's paths, addresses and keys, and an etcd member's files. Building the release from history takes about 20 s, and lets it write everything afresh. The price is that a copy
without history skips these tests. 3c045e6 runs small jobs side by side, so it is patched to queue them. Examples that releases share word for word are run once. Nothing else that the release stored or documented was found to break.
