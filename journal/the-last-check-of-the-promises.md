# The last check of the promises

A model that wrote none of the system listed what the brief and the documents promise. It recorded what clients got while nodes failed, on real
processes with TLS and three etcd members, and worked each answer out again from the raw rows. It had six cores of a 32-core host whose load was 30 to 160,
so no time here says anything about speed. Scripts that end in `_faults.py` are in `experiments/fault_scripts/`. The *outside* checkers run machines in network
namespaces, see only what clients see, and are not in the repository.

## What was found

**A fit could converge a little before its rest.** The long fault test broke "a fit converges only at rest" once, at `339bd464`, after five of a job's six
blocks had got new workers within six seconds. A new worker's first estimate shows no gain. The controller discarded that round's verdict, but later windows
counted its travel, and so took it for a flat round. The job ended at 1.05 times the allowed pace. Further passes gained under 0.1% on every audited fit of that run, where
1% is allowed. On a steady pace the error reaches a fifth. Such a round now counts only the travel of the blocks whose gain it has. To begin the window again would also
be right, but a fit would then need several calm rounds between two failures. The test is in `test_lost_blocks.py`, and failed before.

**Since fixed: [a gathering step can keep a guess in the center](bugs/a-gathering-step-keeps-a-guess.md),** if two blocks are lost together just as a fit converges. The total was 0.14% off, and the reported fit was right.

**The simulator's checker blamed a right stall.** Seed 200813204 of `--datasets` damaged both copies of a job's lists, on two machines, and its export stalled.
The checker excused that only for lost shards and labels. It now counts the lists too, as it did for a stalled job.

**The outside checker's breach of P5 was its own.** It could not answer an add's questions. With `--reverts` and `--no-key` it reports none, and its datasets grow again.
Two more of its rules were out of date: it read `predictive_fit`, which is gone, and it knew a killed client's job by its `inputs`, which now have `*` for most names.

**Our wrong guesses.** We took an add that fails on full disks for a bug. It is meant to, so that a drop can make room, and it changed nothing each time.
Two queued fits seemed wrong after a migration, but had read a later version of the dataset, which their results named. `verify` mixes two states of a factor's
file that is edited in place while it runs, and then disagrees. Only a replacement of the whole result is promised to be noticed, and it was.

## Each promise, and its check

[checked-promises](checked-promises.md) names the suite's test for each clause of `docs/promises.md`. This table adds the newer promises, and says which run below met each.

| Promise | In the suite | Runs below |
|---|---|---|
| P1: saved means two machines, in two zones; recovery resumes from there | The fault tests' rules; the simulator | Long test, outside jobs |
| P2: an exchange counts once or never, also if late, relayed or sparse | The replay; `test_late_blocks.py`, `test_touched_rows.py` | Long test |
| P3: versions rise, and a fit recomputes | The fault tests' rules | All |
| P4: a stall shows within 5 s; no convergence meanwhile; no mixed factors | The same; `test_stall_rule.py` | Long test, crowd, outside jobs |
| P5: faults cost only time; old and empty disks catch up | The same | All |
| The brief: stragglers, and an owner that pauses or dies mid-exchange | `test_standing.py`; `an_owner_is_paused_for_30_seconds` | Tall fits, long test |
| The brief: no drift at long periods; 512 machines in under 4 hours | Benchmarks | None |
| No partial tensor; no version that is not finite; never a worse end; convergence at rest | The fault tests' rules | Long test |
| An accepted job is never lost or run twice, also in a batch; a full queue refuses | `test_job_service.py` | Crowd and gateway, but no full queue |
| A failure disturbs only its jobs; exports outlive holders | The fault tests' rules | Long test, large fits |
| One set of time zone rules | `test_zone_rules.py` | None |
| Sums count each row once, and a listed change is observed | `test_result_sums.py`, `test_count_comparison.py` | Only that an early export's sums equal a later one's |
| D1 to D3: changes are whole and once; a job sees one version, with the files' tensor | `tests/faults/test_datasets.py`; the simulator | Outside datasets, long test, questions, full disks |
| D4: what is removed leaves every disk | The same; `test_undone_erasures.py` for restores | Outside datasets, without a restore |
| A refresh publishes only after its add, and can be repeated | Both `test_refresh.py`; `test_early_export.py` | Refreshes, full disks |
| No label or rider's path in the ledger or a log | `test_riders_in_etcd.py`; `--hidden-paths` | Migrations, simulator |
| Third copies, repair, zones, drains | "a third copy follows"; `test_zones.py` | Outside datasets, questions |
| The other times in "When something fails" | The simulator only | None |
| A result in object storage is whole or absent | `test_objects.py`, `test_object_storage.py` | Large fits |
| `verify --cluster` checks one state of its input | `test_verified_ranges.py` | Verify |
| A call outlives its gateway; a revoked token stops within 5 s | `tests/gateway/test_faults.py` | Gateway |
| Roles, and no private label through a gateway | `test_roles.py`, `test_privacy.py` | None |
| What a release stored opens, and its jobs end | `tests/upgrade/` | Migrations |

## The runs

The first round ran from `db07b823` to `a1736768`, as changes came in. The second ran on the merged code, `339bd464`, or where marked on `6bf539da`, which differs by the fix above.

| Run | First round | Second round | Broken |
|---|---|---|---|
| Long test, `--datasets --rows --zones 3`, seed 41001 | | 17 faults, 51,859 reads replayed, 125 losses; at `6bf539da` 17, 40,949 and 100 | Convergence at rest, before the fix |
| Long test, `--wide` with a late block, seed 41002 | | At `6bf539da`: 14 faults, 18,123 reads, 55 losses. It ended before a job of several ranks was exported after a recovery, which it reports too. | The guess, once |
| Outside datasets | 27 faults, 169 exports | 12 faults, 52 exports. Another run, with 11 faults, had too few versions to catch 3 of its 10 forgeries, and is not counted. | 0 |
| Outside jobs | 16 faults, 301 exports | 18 faults, 74 exports | 0 |
| Crowd of 30 to 40 clients | 11 faults, 326 results | 6 faults, 130 results | 0 |
| Refreshes: client, leader, holder or machine lost in a drawn phase, and repeated | 34 | 20 | 0 |
| Large fits with a fault, about half to a mock of S3: tall with cut passes, wide, wide `gaussian` | 11, 10 and 11 | 5, 4 and 3 | 0 |
| Wide fits whose owners start one at a time, by a lowered limit, struck at one of those starts | | 22 at `7bb02060` | 0 |
| Refreshes of 42 million taps, with files of 60 MB, on really full disks | 11 | 2, and 6 at `6bf539da` | 0; four were refused, and changed nothing |
| Questions beside damage and erasures | 250 answers; 13 speakers of the outsiders' tree struck | 136 answers; 2 | 0 |
| `verify --cluster` with a fault, most beside a change | 23 | 8 | 0 |
| Gateway | 208 fits, 10 revocations | 105 fits, 6 revocations | 0 |
| Migrations from `fe49e0b7`, of 13 jobs and a dataset each | 4, with 17 leaders killed | 3, with 9 | 0 |
| Simulator, fresh seeds of every kind | 2,500 | 1,600, and 1,800 at `6bf539da` | One, by its checker |

The slowest stall showed after 3.8 s, and the last call with a revoked token was served after 0.9 s at most.

## The second reading

- The tests of weak patterns had traded a cut-off at 400 exchanges for a median, which bounds no single fit. The 36 fits of the two model files took the same exchanges before and after that change: at most
  102, but 98 to 626 on the weakest patterns. The suite's 19 took 193 to 368. Each fit has a bound again: 400, or about twice the most that was seen.
- `test_large_blocks.py` now waits until its job runs without the killed machine. Its grid uses all five, so the job still loses two.
- The other changed fault tests and checkers are as strict as before: the brake and `held_everywhere`, the ranges of `verify`, the checkers under `--hidden-paths`, the early export,
  the loop's guard, the returning gateway, and the new ledger host.

## The sanitizers

`tests/sanitize` did not end: on two busy cores, half of its 2,901 tests took an hour. At `db07b823`, 1,457 passed and four failed. One of those ran out of time, and three narrowly missed a
bound on memory or precision in that build. A second run at `a1736768` took the later tests of the model with 30 s each. Of these 929 passed, and 61 failed, among them the slow whole fits; it was
stopped before it said why. Neither run had a sanitizer's report, which would have ended its process. Neither reached `tests/client`.

## Not tried

- Separate machines, real power losses, and more than 12 nodes. The outsiders' tree was reached by lowering its width to 3.
- The loss of all holders of a warm start's piece, a backup of such a job, and `--memory` on wide tensors.
- A real server for S3, a gateway with TLS, and `verify` with a giant card.
