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

## From `e85b66e` and `fe49e0b7`, as a user would

These were model-run at `339bd464`, once each, on two cores of a busy host. Each release was installed from its commit into an environment of its own.

| What | Outcome, for both releases |
|---|---|
| Three ledger hosts and four machines stored a dataset with a key, corrections, a drop and an erasure, three results and five unfinished jobs. All were then upgraded at once. | The dataset showed the same rows, and the results exported the same factors. The jobs ended on their pinned versions. Later fits, an add and an erasure had the total and the nonzeros of a plain account of the rows. |
| The same, one machine at a time, while clients of both releases added files | The same exact totals afterwards. Adds waited while the releases were mixed. |
| The release's tutorial, Python page, recipes, and examples on comparing, unknown cells and datasets, as printed, on today's code | All passed, but for one: the example on datasets is refused on generated taps, until it says `--key` or `--no-key`. The changelog has that step. |
| Its weekly script ran a week on the release, the next on today's code, and then gave way to `deploy/weekly-fit` | Each week had exactly the last row of each tap, and started from the week before. |

**What was found.**

- The script for the first two rows, as it was written, failed on both releases: its add after the upgrade was refused for lack of `--settled-before`. That is the [intended question](the-order-of-a-datasets-files.md#a-declared-order). A copy of the script now gives that word, and in the first row it first demands the refusal and an unchanged version. An unattended schedule would meet the question on a Monday at 03:00, so it became a step of the upgrade. An add without new files takes the answer, so it can be given at once.
- No test ran either release's weekly script. `test_its_weekly_script` reads `machines.md`, where those releases no longer had it, and skipped them as if another test did. `tests/upgrade/test_weekly_schedule.py` now does.
- While the releases were mixed, a client of `fe49e0b7` advised `cluster resume --lose-history`. Today's says to finish the upgrade. The changelog warns of it.

**A fresh installation.** A clone of the same commit installed with the README's commands, and its demo converged. Its wheels were built, and the clone was deleted. In a new environment, the whole wheel refreshed three weeks of 127 million raw taps with a key, twice. Both totals equalled the generator's, and `verify` agreed with the second. In another, the client's wheel fitted a week through a gateway, and its result had no cards. At `2829cc27` the same passed with eight weeks and 340 million taps.
