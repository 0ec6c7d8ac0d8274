# Checking the declared order, incomplete rows, label files and sums under faults

The tester was a model that wrote none of this code. No run lost a row, gave a wrong answer or leaked a label. One ordinary add [is refused](#one-refusal-to-weigh).

## What was held against the record

Clients added, dropped, erased, showed and fitted at once, and some were killed and repeated their request. An oracle worked out each version's rows from the input alone.

| Promise | Rule |
|---|---|
| D1 | Each version is one whole request, a repeat makes none, and versions never go back. |
| D2, D3, P3 | A fit has its version's labels, nonzeros and total, and its losses match a recomputation. |
| Sums | The exported sums equal the raw rows in every cell of day, hour, station and fare. |
| Corrections | After all faults, an old copy of a corrected row still meets its hash. |
| D4 | No file has an erased rider once the erasure is not pending, and none outlasts the deletion. |
| Labels | No rider, erased or not, is in etcd's folders or a log. Lists, filters and refusals named riders throughout. |
| P5, jobs, copies | No right request fails, accepted jobs stay and end, and lost copies are replaced. |

The feeds had corrections without `--reverts`, late files, and empty stations, fares and times. They went by name, by `--order added`, by a column (uploaded), or had no key. Machines ran in network namespaces, with three etcd members. Nodes, machines and zones were killed, paused and cut off, and disks came back empty or old.

| Commit | Feeds | Faults | Changes checked | Exports checked | Old copies refused | Forged records caught |
|---|---|---|---|---|---|---|
| `d7d597e0` | Name, column, added | 13 | 27 | 24 | 8 of 8 | 9 of 11 |
| `d7d597e0` | Column, added | 16 | 34 | 32 | | 11 of 11 |
| `d7d597e0` | Name and no key, stored by `fe49e0b7` | 8 | 32 | 27 | 8 of 8 | 11 of 11 |
| `da0c66b0` | Name, column; three zones | 18 | 38 | 44 | | 11 of 11 |
| `da0c66b0` | Name, stored by `fe49e0b7` | 11 | 31 | 43 | 8 of 8 | 11 of 11 |

The first run had one confirmed erasure and few versions, and missed the two forgeries that concern those. In both upgrades all machines were killed three times as the new release wrote its first files, five of the six times at a file of lists. In the second, the first correction was refused, and `--settled-before` was said once. It held through all later faults. Old labels stayed in etcd's files, as [documented](../docs/security.md#what-is-not-protected).

## The project's own checks

These ran at `d7d597e0`.

`python -m tests.faults --nodes 6 --machines 6 --zones 3 --datasets --analysts 2 --seconds 200 --most-seconds 330 --seed 6101 --stall-limit 5` broke no rule. It noted 38 faults, checked 51 changes and recomputed 100 losses. The slowest of 28 stalls showed in 3.6 s. It shared four cores with other runs, on a host with a load of up to 118, so that is no measure of a quiet cluster.

No fresh simulator seed failed, of 380:

| First seed | Seeds | Kind |
|---|---|---|
| 7,100,000; 400,710,000; 900,760,000 | 40 each | Jobs: plain, as in production, and that with zones |
| 7,200,000; 400,720,000; 900,740,000 | 40 each | The same with `--datasets` |
| 300,730,000; 800,750,000 | 40 each | A filtered dataset, without and with zones |
| 400,770,000; 800,780,000 | 30 each | Feeds that never revert, and so have files of hashes |

`tests/faults/test_untidy_feed.py` keeps one story with corrections, incomplete rows, a list of riders and exported sums.

## One refusal to weigh

In a new dataset, a file's corrections moved six stored taps into a day that had been dropped. Its add was refused, and asked for `--settled-before`. So was each later add that included the file, nine in all, since these clients never answered. That is [the stated price](the-order-of-a-datasets-files.md) of days without hashes, but it stops an unattended schedule.

## Where the tester was wrong

- The oracle dropped rows without a fare under `fare!=f1`. The manual says that this filter keeps them. The rule was corrected, and the same records were judged again.
- A client gave `--leave-out` for a column that was no mode, which is rightly refused.
- Three fits were refused since their filter named only riders without a row. For one, the record confirms that. The other two fit a tiny first file and earlier erasures, but the record lacks their lists.

## What was not checked

- Restores, `reopen`, dry runs and the guards against large drops under faults. Every drop said `--yes`.
- A rolling upgrade, full disks or damaged files beside the new feeds, and real power losses.
- The value of `incomplete_rows` in the random runs. The lasting test checks it.
- Size: files had up to about 3,600 rows, and crowded cores allowed about 30 changes a run.
