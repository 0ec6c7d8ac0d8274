# A second reading of the loosened tests

A first reading (model-run) listed the tests that were loosened or deleted between 6a687fa and e85b66e. A second reader (model-run), who wrote none of them, judged that list against 80781191 and changed no product code.
Some rows were [not reached](#not-reached).

## Restored

| Test | What was less strict | Now |
|---|---|---|
| `simulation/checkers/records.py` | `loaded` went unchecked in a dataset's fit without stored blocks. | Its labels and warm start are checked. `test_loaded_labels.py` plants a bug for the labels. |
| `faults/test_deals.py` | `... or saves` was always true in one case. | Saves are off until the machine is lost, so both cases must meet the rule for kept rows. The story with an earlier version stays as a third test. |
| `simulation/checkers/rest.py` | A leader's idle tasks rose from 16 to 18. | 18 is right, with no slack. `test_idle_tasks.py` names them all, so the bound cannot rise without a name. |
| `test_churn.py` | Three heirs in any split, and another moment for the first loss | Both moments run, and the split must be even. One block for each heir cannot hold where the lost node has four, as in some of these runs. |
| The tutorial on generated weeks | Any one outage sufficed. | The three clearest must be listed. Of the 22 outages, which last four hours each, 9 were listed. No station is closed, so "has no taps" cannot come back here. `test_the_tutorial` still demands an observed 0. |
| Two tests deleted from `test_open_memory.py` since e85b66e | Nothing bounded an add's new keys. | They are back in `test_new_long_keys.py`, and pass. A bound in bytes [fails](bugs/an-add-of-very-long-keys-exceeds-the-memory.md). |
| `all_labels` in `test_stored.py`, since e85b66e | It no longer read long keys. | It reads them from the tiles, and no erased card's key may be among them. |

## Restored already, or rightly changed

These were judged by reading the tests, and were not run for this.

| Test | Verdict |
|---|---|
| A job on full links; a seed under any temporary folder | [Fixed](bugs/a-lost-heartbeat-backed-off.md), each with its test |
| The new ledger host's wait | [Restored](bugs/a-restarted-ledger-host-missed-the-others-serving.md); the wait had hidden a bug. |
| `test_estimator.py` | [Fixed](bugs/least-squares-rested-while-closing-in.md), with the same tolerance |
| `test_backups.py` | The case of fstab is [restored](bugs/a-bare-mount-point-replaced-the-backup.md). |
| `simulation/world.py`, speeds | 120 more seeds measure speeds, 60 of them with datasets. The first 400 keep their stories. |
| `test_threads.py`, shares | Looser on the head start, by design. Its five sixths are those of docs/operating.md. It demands 95% at first, where that page says 97%. |
| `test_moves_leave_a_running_job_most_of_the_time` | With four machines the bound is still on all copies. The case of nine bounds each machine alone. |
| Five tests that asserted a limit: `stability`, `predictive_fit`, two audits, `huber`'s lone slice | By their names they are back in `test_open_fits.py`, and their bugs are open. |

## The deleted tests of mounts

They went in 9dda6a96, when [folders were declared](declared-folders.md). Names are shortened. Successors are in `tests/listing/`, and "restored" means in its `test_missing_disks.py`.

| `test_mount_points.py` | Successor or verdict |
|---|---|
| A disk that was mounted is missed | `a_disk_below_a_local_folder_is_waited_for`. Restored for a disk that goes before any listing. |
| One that one node has seen is missed by all | Restored, and **[fails](bugs/a-disk-that-no-listing-reached-is-not-missed.md)** |
| Never seen, but in fstab | **Weaker:** only if it is declared. The rest is an [expected failure](bugs/a-part-passed-for-the-whole-input.md). |
| The machine's own files hide no missing disk | `an_empty_folder_is_waited_for_until_the_operator_vouches` |
| A folder that is used or removed | `a_disk_is_given_up_with_its_mount_point`. Stricter: files under the point no longer excuse it. |
| Comes or goes during a listing | `a_disk_that_comes_after_the_search`. Restored for one that goes. |
| A link whose disk comes during a listing | Restored, and **[fails](bugs/a-link-whose-disk-comes-in-a-listing-is-refused.md)** |
| Every missing disk is named | Restored, and **[fails](bugs/only-the-first-missing-disk-is-named.md)** |
| A link into a missing disk is a fault | Restored, with the link to nowhere |
| Another disk's files hide no missing one above; input below a bare point lacks nothing | Restored as one test, without the lower disk that comes late |
| A link on a share to an own folder | `a_link_on_a_share_that_leads_to_a_local_folder` |
| It counts only where the search leads | `a_disk_below_a_local_folder_is_waited_for`, with fewer patterns that lead elsewhere |
| A space in a mount point, in all of them | Restored |
| The servers of named files; a mistyped fstab; a dead data disk | Obsolete: a listing reads no servers' names, no fstab and no note on the data disk. |
| A mount that comes on demand | **No successor found, and not restored.** It needs an automounter that a read of the stamp sets off. |
| A folder bound onto itself | For input, `nothing_stands_in_for_the_folder`. Not compared for the data directory. |

| `test_noted_mounts.py`, `test_late_mounts.py` | Successor or verdict |
|---|---|
| A missing mount, or an absent machine, is done without only if it had the others' server; judged by fstab; went down without its mount; judged by all that it mounted | The declaration decides: `one_machine_with_the_stamp_is_enough`, `only_named_machines_are_waited_for`, `own_disks_are_refused`. **Weaker** under a false declaration, which is an expected failure. |
| Own files or links under a failed share (four tests) | Reversed by design: `old_files_under_every_bare_mount_point_are_not_the_input` |
| A broken link to the share excuses no folder | `links_to_different_folders_of_a_server`, its second half |
| A late mount stays known after a restart | The ledger keeps the points, but see the first failure above. |
| A link newer than the start; the newest of many; the share behind a link | `a_failed_share_behind_a_link_stalls_nothing` |
| A link to another folder of the server | `a_link_to_another_folder_of_the_server_is_refused_and_remembered` |
| A missing disk within the share | `a_share_below_a_share_is_waited_for`. One machine's own disk there was not compared. |
| A server's mount within the share may go | Reversed: it is waited for if no machine has it. |
| A forgotten machine begins anew | `a_forgotten_machine_is_not_waited_for`, by its name alone |
| A submission beside a link into a late disk | **No successor found, and not restored.** The code remains, as `_lacks_a_disk_here`. |
| A look that fails; a stale line of fstab | Obsolete with the looks and with fstab |

| `test_census.py`, and two files of `tests/tensor` | Successor or verdict |
|---|---|
| Whether a folder is shared, guessed from disks and servers (four tests); `test_own_disks_among_servers.py`; `test_whereabouts.py` | Obsolete with the guess. `own_disks_are_refused` and `equal_copies_are_read_only_while` check the declaration. |
| A disk that is not mounted is waited for unless shared | `nothing_stands_in_for_the_folder`, `one_machine_with_the_stamp_is_enough` |
| A machine that fails to read a file is passed over | Not compared |

## Not reached

- `test_folders_are_private`, `test_mesh.py`, `test_budget.py`, the queue's rule in `checkers/records.py`, and the stalls after every holder is lost.
- `faults/checker/search.py`, `center.py` and `ledger.py`. No commit has touched them since e85b66e, and the journal has no second long run with seed 90817.
- The backup script's case of a hidden log.
- The tables of [cluster checks](loosened-cluster-checks.md) and [model checks](loosened-model-checks.md).
- Of the 41 former expected failures: the 15 that were fixed, the 2 with easier workloads, the 11 that need a declaration, and the ledger host that is restored with its memory. The copy that is damaged at rest is still open.
