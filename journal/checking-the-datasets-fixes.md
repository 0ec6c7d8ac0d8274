# Checking the fixes since `e85b66e`

## What testers found

All testers were models that had not written the code. Three tried `e85b66e` itself, and five the fixes, for 20 to 30 minutes each.

| Part | Finds | Regressions among them |
|---|---|---|
| `e85b66e`: the core, with a record of 72 jobs under 41 faults | 5 | |
| `e85b66e`: clients and connectors | 12 | |
| `e85b66e`: the operator's tools, also as another user than root | 6 | |
| Fixes to adds and readers | 4 | 4 |
| To drops, erasures and options, cited as `erasures-1` to `-9` | 9 | 6 |
| To copies, backups and disk records | 7 | 7 |
| To the leader, placing and sampled fits | 2 | 2 |
| To the analysts' figures | 6 | 3 |

No group of fixes came back clean, and most regressions were refusals of ordinary use. A last, short test of the mends of these 28 finds found three more regressions, which were mended in the second pass.
The first full run of the tests after the fixes had 47 failures, and the second had one. Many tests were written after their fix, and not all of those were run on the earlier source.

### The second pass

Three new testers tried `1fa76b1a`, and eight more the fixes that followed.

| Part | Finds | Regressions among them |
|---|---|---|
| The core: a record of 242 jobs under 19 faults, spills, and full and hung disks | 4 | 1 |
| An analyst's weeks, and connectors | 7 | 3, by comparison with `e85b66e` |
| The upgrade of 23 kinds of dataset, and restores | 6 | 3 |
| Fixes to the optimiser, and [late blocks](late-blocks.md) | 4 | 2 |
| To stalls and waits | 1 | 1 |
| To dates and inherited options | 7 | 3 |
| To adds and long keys | 8 | 5 |
| To the analysts' figures | 10 | 7 |
| To the ledger and disk records | 3 | |
| The mends of adds, briefly; both finds are open | 2 | 2 |
| Hung disks and the cluster's mends, briefly, with a record of datasets under faults | 2 | 2 |

Again no group came back clean. No tester ran the mends of dates, figures and time limits. Two silent wrong tensors came from widening a rule to admit rare sound input.

Two faults showed only in full runs of the tests. One was [a real deadlock](bugs/a-finalizer-deadlocked-a-node.md). The other was a strict expected failure that rested on a real fit, and passed by chance. Such a test needs a wide margin, or one process.

At `cf3089e3`, 20,000 fresh simulator seeds ran with all that production runs: 2,500 from each of 400800000, 900800000, 1400800000 and 1900800000, with and without `--datasets`. Two failed, both by [one bug](bugs/a-cancelled-add-kept-its-upload.md). Most changes of the protocol in this pass came later, and had some hundred seeds each.

### The third pass

Three new testers tried `35477d63`, and eight more the fixes that followed.

| Part | Finds | Regressions of this pass |
|---|---|---|
| The core and the operator's tools, with about 110 faults | 3 | |
| Input, options and erasures, with 265 random fits beside DuckDB | 8 | |
| Figures, clients and connectors | 9 | |
| Fixes to moved files, repeats and mounts | 7 | 3 |
| To new cuts and queued clients | 2 | 1 |
| To figures and fits | 6 | 3 |
| To restores and the room for erasures | 4 | |
| To options and dates | 9 | 4 or 5 |
| To the ledger's waits, with a record of jobs and one of datasets that broke no rule | 4 | 3 |
| To giant cards and long keys | 2 | 1 |
| To drains and slow disks, and the mend of mounts | 1 | 1 |

Again no group came back clean. One fix, which kept queued clients off the ledger, was withdrawn. No tester ran the last mends of moved files, options and figures.

### The fourth pass

CI refused the third pass for one test that failed by chance, which was [a real bug](bugs/a-releases-digest-took-another-rider-by-chance.md). Three new testers tried `7d314b76`, and nine more the fixes that followed.

| Part | Finds | Regressions of this pass |
|---|---|---|
| The core, with about 50 power cuts that drop unsynced writes | 2 | |
| An analyst's weeks, and the release's programs | 7 | 4, of the earlier passes |
| The operator's tools | 5 | 1, of the third pass |
| Fixes to options and dates | 6 | 5 |
| To moved, cut and trimmed files | 7 | 4 |
| To figures and fits | 7 | 4 |
| To erasures | 3 | 3 |
| To mounts, long lists and the mends of dates | 3 | 1 |
| To restores and the room for erasures | 5 | |
| To memory, and the mends of figures | 4 | 1 |
| The mends of adds | 4 | 2 |
| The mends of restores, with one record of jobs and two of datasets | 1 | 1 |

Three fixes that admitted more input gave silent wrong answers, and were undone: [the cut minute](bugs/a-file-cut-within-a-busy-minute-is-refused.md), [emptied ends](bugs/a-filter-can-empty-an-unnamed-end.md), and a column that looks like a count beside exact times. The mends of emptied ends failed twice before that.

Running every case of the round before showed that [one of its bugs had come back](bugs/a-dead-data-folder-blocked-the-others.md) in the first pass. Its test had kept passing.

The three records had 47 faults, and broke no promise. One was flagged for the receipts that now outlast `dataset delete`. No tester ran the last mends of rewritten files, labels, manifests and restores.
Of 2,500 fresh simulator seeds, 1,500 with datasets, one failed, by [a fault of the simulator](bugs/a-simulated-slowdown-outlasted-its-end.md). A second reader judged that mend to shorten slow work only once its fault has ended, and to leave every limit as it was.

## Tests that changed

The testers also read every changed test. They judged these less strict, and the rest as strict.

| Test | Why | What became of it |
|---|---|---|
| The simulator's `links.py` | Heartbeats are repeated steadily six times, and the test on real sockets checked only the first | It checks all six; read again, as strict |
| `checkers/records.py` | It excused a worse end on the product's own word | It asks for the job's stall and note. Still less strict than `e85b66e`, which excused nothing, but [stalled for good](bugs/a-fit-went-back-to-a-lost-version.md) |
| `test_unmounted_ledger.py` | A move after a crash needs the operator's word | [Strict again](bugs/a-move-after-a-crash-is-refused.md) |
| `test_dataset_columns.py`, `test_dataset_tensors.py`, `test_period.py`, `test_unknown.py` | Easier input, a lost control, a needless filter | Mended, and read again: as strict. Where an expectation differs, the rule is meant: an add refuses what a fit refuses, and a quiet closed date is no day |
| `test_privacy.py`, `test_doubtful_changes.py`, `test_anomalies.py`, `test_where.py`, `upgrade/test_results.py` | They say `--public`, or have more riders | Kept, since [the rule](labels-that-many-use.md) is meant |
| `test_small_shares.py`, `test_open_memory.py`, `test_stored.py` | A wider tolerance, two deleted tests, an unread column | Restored |
| `test_estimator_batches.py` | The large case bounded an empty sample by cell | Restored, and at a further reading on a real job too, which showed [a bug](bugs/a-large-sparse-samples-weights-were-off.md) |
| `test_results_on_changed_datasets.py` | Two expected failures wanted an answer, and now follow a refusal's advice | Kept, since the bytes cannot tell. A further reader agreed: both check the refusal and then the answer |
| `test_files_go_by_the_datasets_column_though_it_is_no_mode`, `test_a_week_with_a_long_outage_is_in_the_same_unit` | New expected failures, changed with their fixes: one has another key, and one no longer wants anomalies | A further reader judged both as strict, and so too `test_whose_options_hold.py`, which now expects a refusal of `anomalies --where` |
| `test_dataset_histories.py` | It answered every question about a move unchecked | It answers only where its own model has a reversal; read again, as strict |
| `simulation/test_backups_beside_changes.py` | It accepts a repeated erasure of any later version's riders | Strict again: it holds the stored rows and the repeated erasures against its model |
| `test_an_erasure_needs_no_room`, `litter` in `tests/faults`, two tests of `test_closed_rows.py`, `test_nothing_is_left.py` | Replaced by easier cases, or blind to receipts | Restored. One fortnight's page no longer says that nothing changed, and its test checks the totals |
| The end of `faults/test_datasets.py` | One receipt of erasures now outlasts `dataset delete` | Kept, as meant. One reader judged it less strict, and another as strict for every other file |
| The distant client in `test_ledger_waits.py`, and the count in `test_later_feeds.py` | The stand-in reports its delay; `anomalies` is no longer checked | Slightly less strict, and not restored |
| Four tests of `test_emptied_dates.py` | Their fix was undone | They expect the open bug's figures |
| `test_figure.py` | Its interval became the cap | A case below the cap was added; read again, as strict |
| `test_long_queue.py` | The queued client was no longer cut off from the ledger | Restored, on the look that `Job.wait` takes. It showed no bug |
| `test_spilling.py` | Its job waits only if no other machine has room | Kept, as meant |

A further reader (model-run) judged these as strict:

- `test_deals.py` and `test_churn.py` keep their first cases, and check more.
- `test_formats.py` has the next numbers. `test_damage_while_running.py` and `test_full_links.py` only gained tests.
- `test_etcd_memory.py` has the same bound, and now always includes the check of keys.
- `test_going_back.py` gives its consent through the product's own function.
- The simulator's `world.py`, `disk.py` and `loop.py` gained faults that are off unless a story asks. `dataset_users.py` also waits for struck rows to go.

Another judged `test_later_input.py` and `test_loaded_labels.py` as strict.

All 44 expected failures were then run eleven times on a busy machine. Each failed every time, at the same assertion and with the same figures.

Three of the earlier finds' scripts no longer stage their case, and pass in adapted forms. `upkeep-12` now runs `keep-files`, and `answers-2a` says `--public station`; both were judged as strict. `upkeep-9a` first gives every node files, which was judged narrower.

## What the fixes cost

`881684d` in turns with `e85b66e`, on 32 vCPUs of an AMD EPYC that ran nothing else. Every total was exact. The mends of the testers' finds came later.

| Seconds | `e85b66e` | After |
|---|---|---|
| 3 billion raw taps: `benchmarks/raw_taps.py DIR weeks --seed 1` | 45.2, 40.2, 39.7 | 41.1, 40.1, 40.0 |
| Its load | 28.1, 23.4, 23.5 | 25.0, 24.5, 24.2 |
| Seven nightly adds with a key: the refresh of `benchmarks/refresh.py DIR --riders 4000000 --weeks 1 --key --nightly` | 14.2, 13.4, 13.6 | 14.2, 15.3, 14.6 |

By the medians the whole fit is unchanged, its load takes 4% longer, and a nightly add 7%.

The same with `397fa086`, which has the second pass but for its last mends:

| Seconds | `e85b66e` | After |
|---|---|---|
| 3 billion raw taps | 48.4, 40.2, 41.6 | 45.7, 42.3, 43.2 |
| Its load | 30.0, 24.2, 24.5 | 28.4, 25.7, 26.4 |
| Seven nightly adds | 14.6, 15.3, 14.5 | 15.9, 15.0, 15.5 |
| The warm fit after them | 3.5, 3.2, 3.2 | 3.9, 3.7, 3.7 |

By the medians the whole fit takes 4% longer, which is within the release's range. The adds take 6% longer, and the small warm fit 0.6 s, half of it in its export.

And with `120fd82f`, which has the third pass but for its last mends:

| Seconds | `e85b66e` | After |
|---|---|---|
| 3 billion raw taps | 45.5, 43.0, 43.9 | 46.4, 45.5, 44.9 |
| Its load | 28.3, 25.9, 25.1 | 28.0, 28.0, 27.6 |
| Seven nightly adds | 15.7, 15.4, 15.7 | 15.8, 15.2, 16.8 |
| The warm fit after them | 3.5, 3.2, 3.4 | 3.7, 3.6, 3.8 |

By the medians the whole fit still takes 4% longer, and the adds the same.

And with `8faf3d1b`, which has the fourth pass but for its last mends:

| Seconds | `e85b66e` | After |
|---|---|---|
| 3 billion raw taps | 48.6, 44.5, 41.2 | 45.1, 41.9, 42.3 |
| Its load | 30.4, 26.8, 24.0 | 27.0, 25.0, 25.5 |
| Seven nightly adds | 16.7, 13.9, 14.7 | 16.3, 15.5, 15.4 |
| The warm fit after them | 4.2, 3.3, 3.3 | 4.5, 4.5, 4.5 |

The whole fit's median is within the release's range. The adds take 5% longer, and the warm fit 1.2 s, of which 0.9 s are in its search. That is probably the more thorough division among the earlier patterns.
Adds without a key, compressed files, long keys, `--drop-incomplete`, erasures and fits with a cash card were not timed. A tester saw keyed adds of rolling exports take twice as long as before this pass.

## Leads

None of these has a script that repeats.

- `fits-19` overran its time limit in 5 of 7 runs on busy cores, against 3 of 7 at `e85b66e`.
- `status` may not name a frozen disk on a machine without a ledger member.
- Files below a late mount are now removed, so undoing a mistaken mount may leave an old ledger without them.
- Under a time limit, sampled fits got less far than at `e85b66e`: 0.205 for 0.239, once, on busy cores.
- Iceberg, faults against S3, hung reads, a hung third disk, a zone that returns during a commit, and etcd above 3.4 were not tried by a tester.
- The request `SearchKeys` is not in the simulator.
- On full links, "no answer from the coordinator" showed for 3 to 4 s in 2 of 6 runs, and in none of 6 at `e85b66e`.
- Restoring only a ledger host without nodes brought `keep-files` back. After older restores, the newest backup needed `--lose-history`. Each was seen once.
- By the code: a lost week may stop a fit of other dates that reads all weeks; a dataset that is begun again may get its old open outage back from a warm start; a result without a mode of dates fails `verify` once its dataset is filed by another column.
- Outages are spread over a column that is always one day later, such as a day of settlement.
- The comparison among several ledger hosts may swell etcd as [a lone host's check did](bugs/a-lone-hosts-check-of-keys-swelled-etcd.md).
- Nobody tried the syncing of fresh input that is read-only or another user's, or erasures beside a warm start that sends private rows from another dataset.
- By the code: a superseded coordinator may fix an old version's inputs after its successor has written new options. It [was real](bugs/a-superseded-coordinator-fixed-an-old-version.md).
- An add took 10 s for 0.4 beside one slow disk, although its zone had another.
- Fsyncs of 9 s get a warning that blames the network. Once no pause came in 70 s of lost large packets.
- Beside a job with priority, a `poisson-log` fit made 11% of its exchanges, once. The promised sixth is of the nodes' time, which nobody measured.
- With one disk of five frozen, adds took 12 to 29 s, and one fit stayed `queued` for 60 s.
- With only the leader cut off from the ledger, the stall showed after 5.1 s, once.
- A ledger's leader that lost large packets was not paused in 3 of 6 runs.
- A leader that dies while it clears a long list may leave it behind. An interrupted command's pieces wait 10 to 20 minutes for the sweep.
- By the code: `erase --exact-labels` drops the near digests of all earlier erasures, and `score` from a stripped copy with private dates ignores that copy's closed dates.
- A large erasure shows in the next report as lost ridership, with no word of it.
- `--dated-by` on `20250303.0` or `03032025` gives no period.
- At ranks 8 and 16 without a mode of cards, a real fall of 30% is listed for no component.
- Trimmed files, and merges that an add asks about, take a time that grows with the square of their rows.
