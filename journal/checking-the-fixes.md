# Independent checks of the fixes

Each group of fixes in [bugs/](bugs/README.md) went to a new tester, a model that had not written it, for 10 to 35 minutes. It read the change, tried to break it on the real programs, and was the second reader of each changed test.

**Every group came back with finds,** and many were new faults that a fix had brought. All the original cases had passed by then. What the testers found is recorded with the fix that it broke.

| Group | Broken | Held | Not tried |
|---|---|---|---|
| Drains, leaders and formats | A refused twin took the name at the first one's reboot, and twins at one address passed for one machine: both fitted part of a tensor. On three machines "safe to stop" read no copy. `up` ignored an upload under way. Three smaller ones. | Five machines wiped at "safe" beside jobs; the ledger's majority; input on a drained machine; a restore under a living leader; repair round a hung holder; `forget`; the upgrade from `b34adea` on etcd | Slow links and slow saves; a failing record; the scrub of a late node; the load of ended jobs |
| The ledger and backups | Backups of running machines were torn on all hosts once the database had 20 MB. The newest log was judged superseded after a restore, which `b34adea` got right. A backup put at the path of a running local cluster lost its files. Three smaller ones. | Resuming with three and five hosts; 25 restarts and 16 power cuts with no false alarm of a damaged database; copied and moved local clusters; a host-by-host upgrade | Forks, foreign disks and clones; a failing heir; a flipped bit. etcd 3.5 could not be had. |
| Input | A stopped machine's files were left out where two others shared a folder. `--missing` dropped rows by Arrow's casts. A format ending in `-00` was taken for UTC. Sound files were refused as overlapping, or as numbering their rows. Overlapping exports sorted by card still counted twice. Four smaller ones. | The bike trips split four ways; 35 earlier inputs; own disks, globs, links and uploads; `loaded` | Lakes; names in S3; dead and hung disks; second headers, zero bytes and rare types |
| Results, clients and privacy | Birth dates leaked through a part of a time. A slow report landed in a folder that had been exported again without a mode. Dates were hidden by a chance of sizes. A forked child, periods in `predict`, and an exception at `close`. | 378 late requests; 42 signalled exports; `verify` on 17 close fits; `predict` on about 35 kinds of column | Long throttling; keys that cannot delete; a suspended client; the warm export's wait |
| The fits | The cure for `negative-binomial` made `bernoulli-odds` diverge, and that for `huber` made it follow outliers. Faint tables still ended far short through float32 sums, and their `predictive_fit` and `assign` were wrong. A giant slice hid patterns. | Sampled fits within 0.0012 of a sum over all cells; earlier results verify; warm starts' numbers; `assign` | Dates in warm starts; `gamma` and `rayleigh`; the legal magnitudes |
| Figures and stuck jobs | `anomalies` missed a daily closure, and with `--cluster` waited behind stalled jobs without end. The new counting of days invented changes for fortnights, part days and short Sundays. `subscriber_since` survived `strip`. | Ordinary months and text dates; no false cells; five forms of birth dates; five of seven disks full; a frozen leader's disk; an even split, 4 of 4 | Nodes that are set aside; lost large replies; skewed clocks; a ledger without its majority |
| The second fixes of the input and the fits | The cure for false overlaps let a re-exported copy count twice. One slice of outliers made `huber` lose all patterns, and mixed units left it short. Three corners of `--missing`, quotes and zones. | Shared folders; row numbers; `bernoulli-odds`; faint tables | The giant slice; the disk estimate |

The fixes of all these finds have had their finders' scripts run again. Three new testers then took the whole product at `5accb6d`, for 40 to 50 minutes each, and found 27 bugs. The testers showed eight to be new since `b34adea`.

| Part | Broken | Held | Not tried |
|---|---|---|---|
| The core under faults | A job failed when the only machines with its folder were down or drained. Exports and uploads had fixed times. `wait` ignored its timeout if it began in an outage. All nodes were `up` after `forget` while copies were missing. | Five recorded runs with 151 faults and 999 recomputed exports; twins; nodes that are set aside; full and frozen disks; the timers of the queue | Over 9 machines; reads that hang; real kills for memory |
| The operator's tools | `etcd/` on a mount point never joined anew. A replaced host took its old id. An old disk won a plain `resume`. A hung member counted for "safe to stop". A stale library failed every job. | 25 minutes of random stories on three and five hosts; backups under load; foreign disks; new keys; the upgrade with running jobs and the weekly script | systemd; other users than root; NAT; wrong clocks; etcd 3.5 |
| Clients and connectors | Five faults of the calendar; UUIDs and dates in lists; overlapping counts by the hour; a found order of dates; sound CSV files refused | Zero bytes; rare types; 20 time formats; 60 forms in memory; `predict`; `assign`; throttling | Old results as baselines; parts; racing exports; lakes but Databricks |

Their fixes, and those of the bugs that had stayed open, went to new testers in turn.

| Group | Broken | Held | Not tried |
|---|---|---|---|
| Input | An unmounted disk behind a link; a mount point that a glob could not reach; a trip's id hid an overlap; further spellings of a header and of listed dates | Reordered copies of real trips; 150 sound files with line breaks; `forget` | Names in S3; real rewrites |
| The ledger | An old disk still won beside an empty host. A root client locked the owner out. Slow disks cost 2 to 2.5 times as much, and were called members that are out. | 406 submissions beside paused SQLite writers; 736 beside faults of etcd; the upgrade | A damaged database; hung members in a drain |
| Figures | Parties of travellers passed for closures. Closures were missed by weekday and hour, or at many stations. Cut days depended on the number of nodes. People's dates in other spellings. | One station's closure; outages after a holiday; whole weeks and months against pandas | `anomalies --cluster`; closures across midnight |
| The fits | The cure for giant slices left ordinary Poisson fits 17% short, and that for `huber` sparse ones 4 to 9%. A rank without a figure lost unfairly. | Faint tables; `beta`; `verify` on about 60 untouched results | `gaussian`'s search; tampering |
| Jobs and commands | A late mount hid a silent machine's files. A machine that joined later was taken to have the input. A briefly full disk failed a job. A frozen upload ignored its timeout. | 23 known cases; sums behind stalls; memory of stalled jobs; 11 forms of upload | A broken install; keys that cannot delete |
| Time limits and memory | A stopped fold spoilt the predictive fit. A rank without a figure won. `poisson-log` with a ridge converged far above a constant. A later rank got no search. | The limit on 60,000 labels; the estimate on two new cases | Faults; replicated grids; several ranks' memory |

A further tester of the ledger's second fixes made five finds, which were mended. Four new testers then took the whole product at `68aeff5`, and found 25 bugs.

| Part | Broken | Held |
|---|---|---|
| The core under faults | Nine finds, nearly all about disks that are mounted late or not at all. Four fitted part of a tensor. | Two recorded runs on 6 and 25 nodes, with 74 faults, 91 jobs and 423 exports; 97 more faults beside 261 jobs |
| The fits | A rank that fitted noise was kept, and so was the first under a time limit. Nearly alike giants hid patterns. | 130 fits matched a recomputation |
| Clients | Four kinds of closure that `anomalies` missed; late rows made a day; a reset clock hid dates; a report to an S3 prefix hung | 111 racing exports; 42 comparisons with pandas |
| The operator's tools | Six finds about ledger logs and versions that were written under a bare mount point | The upgrade; five restores; the weekly script; other users than root |

Their fixes went to five new testers, who made 23 finds.

| Group | Broken | Held |
|---|---|---|
| Input | Exports of a log with other spellings of their date counted twice; padded dittos lost a row; fleets were slow or refused | |
| Mounts | Eight further layouts of links, servers and disks; two were new faults | 50 rounds with a late disk |
| Ranks and time limits | A stand-in that was cut short decided the rank. The cure for outliers kept too low a rank. | |
| Figures | A holiday at a period's start was dropped as late rows. Three more were new faults, and two tests had been weakened. | |
| The stopping rule | Giants on a split grid ended 6% lower, which was new. A giant station, and `huber` on amounts of money, ended far short. | The main job, within -0.01% to +0.16% of `b34adea` in 12 comparisons |

Three last testers took the whole product at `2cfea12`, and found 25 bugs. Four more checks of those fixes found 20.

| Part | Broken | Held | Not tried |
|---|---|---|---|
| The core under faults | One dead data disk failed every job. A stock line of `/etc/fstab` stalled all. Three layouts of links and shares. | Five recorded runs, with 127 faults, 181 jobs and 1,008 recomputed exports; 127 rounds of random mount faults; 48 deletes beside uploads | S3; over 12 machines; real NFS |
| The operator's tools | On etcd 3.5.16 a plain `resume` lost a job. The backup of a bare folder replaced the good one. Wrong advice for full and missing disks. Ten in all. | Two upgrades; about 14 restores; disk swaps; drains; a rolling upgrade of etcd | systemd; etcd above 3.5.16 |
| Clients and connectors | A file of midnights turned hours into dates. A shared last day counted twice. Listed labels stayed in. Timetables were refused. Ten in all. | About 700 cases beside `b34adea`, most against pandas: dialects, types, frames, S3, other writers | Faults; real Delta and Iceberg writers |
| The fixes of the input | Six, of which four were new faults | The finder's first eight scripts | |
| The fixes of the figures | The unit for cents hid outages in true counts, and was undone. A January without its first day lost its calendar. | The same taps, weeks later, showed no change in 20 of 20 pairs | `anomalies --cluster` |
| The fixes of the fits | The quick measure kept the most overfitted rank. True divergence under `huber` was saved. A hub on a split grid. | About 40 Poisson fits, the same or better; 17 choices of rank, with 10 kills | Large tensors |
| The fixes of disks and the ledger | The backup beside earlier files. A bind of the bare folder passed for a disk. Files under a failed share were left out. Two stalls, which are open. The cure for the bind was slow with thousands of mounts. | The upgrade, a drain, a backup and a restore on plain machines | |

Three more testers took those fixes in turn, and made 12 finds.

| Group | Broken | Held |
|---|---|---|
| Input and the calendar | A Series' name made card numbers the value. Wide Parquet files were slow. Bands of hours passed for dates. A wide table's `exported` column hides an overlap, which is open. | 160 sets of files, 51 lists and 10 calendars, beside two earlier commits |
| Ranks and Huber | Akaike's bound sank a true rank. Ones passed for noise. | 12 Huber fits; hubs of 10 to 2,000 times |
| The last recorded check | Three more ways to have files under a share that is not mounted. Uploads outlived an export in an outage, or empty a killed node. A remount is noticed late, which is open. | See below |

The fixes of these last finds have had their finders' scripts run again, but no new tester. **No group came back clean, so more bugs should be expected.** Two testers had read an earlier tester's write-ups, against their brief, so their choice of faults was not wholly their own.

## Changed tests

The second readers found the changed tests and adapted scripts that they read as strict as before, but for these:

- Old tests had required a bug: that a job fail on a nearly full disk, that etcd 3.4.16 be accepted, that a queued job without nodes not be stalled, and that a restarted job name its given-up version.
- The first replacement of that last rule let one unanswered restart excuse any number of returns to "no version". It was tightened.
- The simulator's new check of a warm export's order passed with the order reversed, since the earlier columns were equal. It now computes the one right order. See [the bug](bugs/a-warm-start-renumbered-patterns.md). Three tests of the model now read columns through the product's own matching, and so hardly test the order; `test_kept_numbers.py` does.
- `72,0` as an id may now be refused where it had to be read, and a diverging fit with a good version is `stopped` where it had to fail. Both follow the manual's new text.
- The test that days of one timetable are not taken for copies was made weaker, from 800 equal entries to 250, and the earlier one was right. Files that begin with 256 equal entries are refused, as in `b34adea`, because the rule that let them pass also let a re-exported copy count twice. That is a trade-off, not a corrected test.
- The adapted script for retiring a drained slot removes the slot's folder itself: the manual was changed there, not the product. The script for the weekly rerun only prints, so its status proves nothing.
- In the adapted script for late S3 requests, one case no longer tests anything, since its request is never sent. A stricter script, in which every write is late, stands in for it.
- A small dense table's test asked for a `predictive_fit` within 0.02, and now for none, with a reason. That is a narrower promise.
- The rule that `07` is new beside `7` in `assign` was reversed on purpose, since a row must not depend on other cards.
- The simulator's check of the chosen rank was relaxed for jobs past their limit. Its second reader tightened it again.
- One recorded peak of memory rose from 1.02 to 1.19 GB with the larger sample of the signed search. Only its author measured that.
- The test of `status` without the ledger asked for an error within 5 s, and now for the stall to be shown, which is the promise.
- The script that replaces hosts in turn passes only with the manual's new steps. One that goes by `alive` alone is not protected.
- A change to the simulator's model moved a rank's invented error out of reach of the rule that it should have tested. It was restored.
- `storage-14` and `operator-9` staged only by timing, and `clients-1` and `clients-19` waited for requests that are no longer sent. Their adapted copies show the bug on `b34adea` and are right now.
- `pages-4` subtracts a figure that may now be null. Its adapted copy skips those, and would pass if all were null.
- The script for a submission while the machine's own nodes start still fails unchanged: the client waits 30 s for them, and the script starts them only after it has given up. Its adapted copy is weaker.

## The first cases, again

All 179 ran at `2cc25bb`, seven at a time, and 165 were right. They were not run with their triggers left out.

| Of the others | |
|---|---|
| `input-24` | Shows. [No fix exists.](bugs/damage-that-leaves-a-valid-file.md) |
| `fits-14`, `fits-17a`, `fits-17b` | Show. [Open.](bugs/small-groups-fail-the-audit.md) `fits-20` was right in this run, but showed an hour before, and is open too. |
| `history-4`, `clients-8`, `clients-9` | Not staged, and right when run again. Side by side, the cases' S3 servers share sockets, which probably explains the last two. |
| `design-2` | The script met a folder that had just been cleaned up. It was right at `3e92b80`. |
| `storage-14`, `operator-9`, `clients-1`, `clients-19`, `pages-4` | Right in their adapted copies |
| `pages-7b` | Its fourth kill hits a node that the job does not use. Its first three pages claimed no recovery too soon. |

## The recorded check

The testers' checker of clients' records held 42 of its rules on the fixed code, with clients that cancel, restart and delete. Three failed. They expect a restarted job to go on listing the versions that it gave up, which is [itself a bug](bugs/given-up-versions-were-reported.md). No numbered version went back. Of the 65 failures of "saved versions stay listed", the tester saw that every short list was a restarted job's, and did not match them one by one.

The project's long fault test broke no promise at `bb1f286`, in one run of `--nodes 8 --seconds 200 --seed 7001 --stall-limit 5`. At `bb52a26`, a run with 16 nodes [broke one rule once](bugs/a-fit-converged-on-a-rising-loss-after-a-recovery.md).

The last recorded check had five runs of five machines, with 178 faults, 87,535 reads and 1,712 recomputed exports, at `e468cff` and `a52c58d`. Its checker's rules for restarts and for a null `predictive_fit` were replaced to match the manual, about 20 were added, and two records were judged again after that.
No version was lost, no export mixed and no fit wrong. Three runs passed. Both with object storage [left uploads open](bugs/an-outage-left-an-exports-uploads-open.md), and were not repeated after the fix.

## What we take from it

- An expected failure that passes by chance fails the whole suite, and [one did](bugs/a-wrong-bit-in-one-database-split-the-ledger.md). It has to be staged by construction. Two more tests failed once each on a loaded machine, and both showed a fault of the product.
- A case that passes shows one form. Most finds were the next form of the same cause.
- A new guard is a new guess. Most of the new faults were refusals of ordinary input, or a rule that inferred from sizes or spellings what could have been recorded.
- Many tests were written after their fix and then run on the earlier source, not first as expected failures. A few were never run that way: the last three of `test_repair.py`, `test_replacing.py`, the local cluster's full disk, and some of the exports' tests.
