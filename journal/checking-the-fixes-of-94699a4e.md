# Checking `94699a4e`, and then its fixes

Every tester was a model that had not written the code, and showed each find on the real programs, with a control. Each find is recorded with its fix in [bugs/](bugs/README.md).
The cases that the bugs' entries name, such as `gateway-1`, come from an earlier model-run test of that release.

| Code | Part | Finds | What held |
|---|---|---|---|
| `94699a4e` | The core | 1 | A record of 14,517 reads and 284 exports under 25 faults; a record of datasets in three zones under 8 faults; 35 random warm starts |
| `94699a4e` | Clients and connectors | 10 | |
| `94699a4e` | The operator's tools, and datasets | 8 | |
| Fixes | Restores and input | 9 | |
| Fixes | Tickets and counted riders | 9 | |
| Fixes | Refills and known files | 10 | |
| Fixes | The checks and the closing step | 4 | No other check failed in over 620 random fits, about 95 histories of datasets, and about 90 jobs under faults |
| Fixes | Comparisons and proxies | 9 | 108 uploads through nginx or two gateways were exact under 21 kills and pauses |
| The second fixes | All but the comparisons | 10 | 29 of 33 earlier scripts; 10 converged fits beside pauses and kills had each station's total within 1e-4 |

**Every group of fixes came back with finds,** as [it did before](checking-the-fixes.md), and the original cases had all passed by then. Three kinds of mistake recur:

- **A new rule judged ordinary data.** A holiday was told by the median of three weeks, which Christmas and New Year outvote. A night was held against other weekdays' nights. A fit's rest was judged block by block.
  Each rule was right on the case that had asked for it.
- **A fix was made for one reader or one path.** Only delimited files lost a spreadsheet's wrapper, and only one of two restore scripts marked its nodes.
- **Two fixes met.** Hiding a file's name broke the unloading of a week, and keeping a deleted dataset's erasures let a late call reach the next dataset of its name.

## A record of requests on datasets, after the fixes

Two runs of 180 s had 17 and 18 faults. Neither passed the earlier checker as it stands, and all its objections to rows were about the dataset that is deleted and begun again.

- The first run's oracle forgot erasures at a deletion, which the product no longer does. The second run deleted with `forget_erasures=True`, and those objections went.
- An add that overlaps a deletion is now refused, since the dataset that it meant is gone. The checker counts that as a right request that failed.
- A client was killed in a dataset's first add, and repeated it. The repeat passed over all 41 files and left the same 151,782 rows, but made a new version, and the oracle lost its place for three versions.
  This was most likely the checker's own doing. Its add after a refused refresh said `--reverts` in Python, but not as a command, and only commands are killed. So the repeat told the dataset something new, which rightly makes a version.
  Those two requests give just that picture on a sound cluster, and a true repeat of either makes none. The run's record was not kept, so the very request could not be looked up.

With those three mended, seed 11 ran on `c34cfd08` with two datasets on two cores. All rules on rows and versions held through 15 faults. It found that [a refresh could begin a deleted dataset](bugs/a-refresh-began-a-deleted-dataset.md).
It also objected to an erasure that was still pending. That waited for the upload of a killed client, as it should, which the checker had stopped clearing away too early. After both fixes, seed 12 broke no rule in 14 faults, and all ten forgeries were caught. Nor did seed 13 with `--ext4`, in ten losses of power, dead disks and full disks.
On `cf40d0f3`, with two datasets for 100 s each, seed 31 broke no rule in eight faults, nor did seed 32 with `--ext4` in ten.

## Tests that became looser

Second readers named these, and they stand: the simulator's checker of changes allows a refresh to fail for lack of room; `test_a_stripped_copy_has_one_public_mode_in_each_table` and `test_result_sums.py` allow for the labels that cover a rare one;
`test_forgotten_hashes` allows one question. Two tests of proxies got longer waits while they were being written. The new comparison of faulted and clean fits lost its case of `poisson-log` in the last save, and a test without a fault stands in for it.
`test_lone_slices` leaves its worst row out of one bound, and gains another. One was put right: `has_rested` accepted `stopped` whenever the code under test reported a doubt, so it could not see a false one.

## The fixes for speed and at the limits

Five model-run tests of about half an hour each read these changes and tried them on real nodes.

| Part | Finds |
|---|---|
| Which files and rows an add takes | [Five, and three more in their fixes](bugs/a-second-tester-of-the-fixes-of-adds.md). One false refusal is open. |
| The leader's history, the queue and results | [An encoding that one reader lacks](bugs/the-export-kept-every-file-in-memory.md). Open: after a takeover with 40,000 kept jobs, `status` takes 11 s and blames the ledger. |
| Changes on several machines | None, in about 100 changes under as many faults |
| Fits | None, in about 150 fits on 8 to 36 nodes |

Their leads and the tests that had become less strict have since been followed up; see [the second readings](second-readings.md).

## Three fresh looks, and the fixes that followed

Three models tested `e7d4e815` for most of an hour, each a part. Others then read each group of fixes and tried it.

| Code | Part | Finds | What held |
|---|---|---|---|
| `e7d4e815` | The core | 2 hangs, and 1 seed of the simulator in 1,950 | About 230 changes and 54 fits under faults on up to 52 nodes; two records of datasets with 39 faults; 1,106 jobs in a full queue |
| `e7d4e815` | Clients and connectors | 4 wrong answers and 2 refusals, all also in the release | About 160 random feeds against a plain count; 114 odd tensors; 121 variants of files |
| `e7d4e815` | The operator's tools | 3 wrong totals, 1 leak, 2 refusals | Backups during refreshes, upgrades on full disks, and the replacement of every machine |
| Fixes | Fits and limits | 3, which cost only time | About 330 Poisson fits without a false alarm or a wrong total |
| Fixes | Riders and comparisons | 7, of which 5 were regressions | No restored token in about 600 polls |
| Fixes | Datasets | 12, in two rounds | 28 random histories |
| Second fixes | Riders and comparisons | 7, of which 6 were regressions | Clock changes in three zones |
| Second fixes | Late corrections, and the rest | 5, which [undid a new question](bugs/a-late-correction-lost-to-a-repeat.md) | Eleven restores, but for one find; `verify` with late refunds; uploads beside a hung disk |

**The parts that infer keep breaking, and the parts that count do not.** No tester got a wrong center, a lost row or a false alarm out of the fits or the storage. Every round of fixes to three guesses brought new finds: whether rows are a copy, which column has the riders, and whether a move is one card's or a cut input's.

**Leads that nobody has followed.**

- A client of `94699a4e` fails at a new gateway only at the export. A filter's riders under an inherited `--absent unknown` are counted without their values.
- A dataset that is begun again forgets which labels were taken out of its filters.
- The tokens of an earlier release's backup may be served for a moment after its restore.
- About 900 queued jobs showed `stalled` twice without a fault, on overloaded cores.
- One faulted `tied` fit ended 1.3% below the clean one, and that did not repeat.
- Not tried: tokens across an upgrade, a restore on full disks, etcd 3.5 and later, a real cap by cgroup, failures during an audit under `--memory`, and deletions through a gateway while the leader is killed.
- `track` misses a component whose 100 taps move wholly to other stations, which `fe49e0b7` caught. `changes` of a fit that a later `--riders` had freed once said that there was no earlier week.
- Case `gateway-9` once did not end within 300 s, on a host with a load of 50: `changes` through two gateways whose proxies drop their connections.
