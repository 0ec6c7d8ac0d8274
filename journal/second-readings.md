# Second readings of the tests that changed after a4f1055a

A second reader (a model), who wrote none of these changes, read every change to an existing test, checker or harness under `tests/faults`, `tests/simulation`, `tests/cluster` and `tests/upgrade`. The questions were whether each is as strict as before, and whether it still meets what it was written for. Of `tests/cli` and `tests/client`, only the tests of faults and those that start their own cluster were read.

## Two wrong ends that the fault tests found

Both came with [late blocks](late-blocks.md), and both failed only now and then. The checker was right each time.

| Broken rule | Cause | Now |
|---|---|---|
| The last step refits every block | The gathering step also hurried blocks that were away. The request waited on the node, and made the block drop its next period, which was its last refit. Two records show it. | A block that is away is not hurried. |
| A fit converges only at rest | A new worker's first estimate shows no gain. If its block had missed no step, that round counted all the same, with a pace about 28% too low. | Such a block counts as late, so that round cannot end the fit. |

The simulator could meet neither: its controller gathers with whole periods and measures no pace. Each has a test in `tests/model` that failed first.

## Made strict again

| Test | What was lost | Now |
|---|---|---|
| `faults/checker/search.py` | Any job was excused for any time, once it had kept a model in memory. | A new rule allows that only without a grid, owners, several ranks or another loss, and for 3 s. It has two forgeries. |
| `faults/testbed.py` | The audit skipped the write log, so a deleted job could have stayed in it. | A job that only a log still has counts as a file that is left. |
| `faults/checker/route.py`, `center.py` | An epoch that goes on need not begin with every block, but no test required a late block or forged one. | `test_late_blocks.py` does both. |
| `cli/test_unknown.py`, `test_add_verdicts.py`, `test_dataset_histories.py`, one test of `test_client_processes.py` | Their own clusters gave each fit one block. | They have several again. |
| `cli/test_fit.py`, nodes that share one block | Its fit had become tiny, so it had one block for another reason. | It runs on the cluster that spreads small fits. |
| `simulation/test_rare_meetings.py`, two lost messages | The planted bug was not caught, since the lost `Shuffle` now reads ahead and does not wait. | The story loses the one that waits. |
| `simulation/links.py` | The leader passes on compressed ledger values, so a seed's run depended on the temporary folder's name. | Such a value is sized without that name. |

## Accepted

| Change | Why it stands |
|---|---|
| Existing stories run without the limits for tiny jobs | They keep their nodes. Tiny jobs have their own stories and seeds, and one test with real kills. |
| `checkers/changes.py` allows an add to be refused if it moves a tap back into a dropped day | The checker finds such a tap in the named file by its own rows. No order of files tells it from an old copy. |
| `checkers/changes.py`, `records.py`: refreshes, and a tiny job's tensor | The rows are checked again against the version that the job names. |
| `checkers/zones.py` skips the write that ends an upload | The client made that write before, and was skipped too. |
| `counting.py`: a barrier need not wait for a block that is away | That is the new design. The final version must still have every block's refit. |
| `faults/checker/holds.py`, `recorded_export.py` | Holds are now written by the leader. Only a release that got no answer is matched by time, where all were matched by revision. |
| `faults/test_disks.py` also removes the write log | It is one more copy of the shard. |
| `test_long_queue.py`: bursts of 48 and 112, for 3 and 18, less each waiting client's signs of life | Requests and commits a job are flat at the old sizes too (8.8 and 9.5; 10.3 and 11.7). The new count of looks in the line is not: 5, 278, 480 and 539 a job at 3, 18, 48 and 112. It levels off, and is not constant. |
| `test_deleting.py`, `test_vetting.py`, `test_etcd_database.py`, `test_restart_*.py` | They demand more: no key is left, transactions and removals are covered, and so are four hosts. |
| `test_dataset_sums.py`, `test_keys.py`, `test_unled_datasets.py`, `test_late_stalls.py`, `test_ledger_waits.py` | They strike the requests that took the old ones' place, with the same limits. |
| `test_upgrading.py`, `upgrade/test_clusters.py`, `test_results.py`, `test_docs.py` | They follow two breaks: the first release's unfinished fits begin again, and verification in parts is gone. Nothing keeps a restarted fit from ending above its earlier loss. |
| `test_range_assignment.py`: more failures before an assignment is given up | The test is new in this release, and follows a changed rule. It now also demands that the first three do not. |
| `test_the_leader_at_full_size.py` waits for all nodes but the leader | A large cluster's leader gets no block. The bounds are the same. |
| `recorded_node.py` never puts an assignment off when ranges are tested | The story needs its assignment. Putting one off is tested only in the simulator. |
| Tests that fit on the defaults, such as `test_nothing_is_left.py` and the statistical ones | They judge what a user gets, which is now one block. |

## The replacement of a ledger host

`test_ledger_replacement.py` is stricter than its expected failure was. It writes after the fault, and then restarts all hosts with the newest write only on the old host.

No fault was found in `handover.py`. The last entry is committed only while a majority of all four seats is among the three that stay. Until the old seat is removed, every write has three copies, so two of them stay. Not tested: a replacement on five hosts, and the loss of the new host between that entry and the removal.

## Changes by this reader, which need another's check

The new rule that the center holds each block's counts once failed by chance, in one of three runs of a test with three kills. Two blocks that were lost together had shared their counts by their sizes, with an error of 97 in 36,053, and only one had exchanged since. That is the design, and the fit cannot converge meanwhile. Until every block has exchanged in such an epoch, the rule now allows half a block's share, which still catches a block that is doubled or left out. From then on it allows a thousandth, as before. That allowance [has since been withdrawn](closing-the-center.md#the-fault-checker).

The rule that a failure disturbs only the jobs that used the machine failed once in six runs. A worker was killed in the 20 ms in which a planned epoch opened its nodes, so the record did not count its machine as used. Until an epoch's first work, the machines of the epoch before now count too, since its workers train on there.

The planted bug `NoRefit` once went uncaught. The killed node returned, and a third epoch began before the second had taken a step with the unfitted rows. The checker forgot them then. It now carries them into the next epoch, unless ranges have been assigned.

`test_takeover.py::test_a_job_that_holds_up_no_other_does_not_rest` has a period of 30 s for 3 s. Steps now outlive failures and count as progress, so the old story never reached ten fruitless epochs. Its limits are the same, and it fails if the job is made to rest.

## A search that rightly began again

`test_deals.py` failed once by chance. Its three faults took all three holders of the search's model, so the next epoch searched again, as it may. A holder then returned, and the repair copied the model to that epoch's nodes, 70 ms after their trials had begun. The checker counted any copy that a node of the epoch ever stored. It now counts those that the node had when it joined.

## A third reading

Another model read these replacements. It found the rule on searches, the takeover and the rare meeting as strict as before, and three changes weaker. Two were tightened as it proposed: the test at full size names who opened a block, and the rule on neighbours excuses only a planned epoch whose predecessor trained. One is left. Until every block has exchanged after a failure, the new rule on the center's total misses a doubled block of under half the mean size, even if only one was lost. It has since been tightened: the allowance needs two blocks that were lost together, and ends with their exchanges. The rule on searches has got a forgery for `is_lost`.

The fixture that spreads the commands' jobs had lost its wait for the nodes, so a first test once found no machine. It waits again.

## A fourth reading, after 94699a4e

A model that wrote none of these changes read each against the test before it. Where an input had grown, it ran the old input on the present code.

### Weaker, and now strict again

| Test | What was lost | Now |
|---|---|---|
| `faults/checker/center.py` | [The new rule](closing-the-center.md#the-fault-checker) is stricter in all but one place. A step beside a guess was held only against the total that it reported for its own start, so a block that was doubled between two steps passed there. | Such a step must also be within half a block of the tensor's total, as it had to be before. `test_total_rule.py` has each branch, and none had a test. |
| `simulation/test_search.py`, the owners of a wide tensor (7ec56dd3) | The old test bounded the fetches of the found rows. The new one counted only who is asked, and passed if every owner fetched them as well. | It counts the nodes that fetch that file. |
| `simulation/test_frequent_kills.py`, a slow machine (e4895308) | The story went from 7 exchanges and a slowing after 2 s to 9 and 1 s. | The case that stays has both timings. The case that moves also has 7 exchanges, but not with 2 s: the job then ends without a move, with the machine named as slow. That test was one commit old, and no release moved there by this rule. |
| `simulation/test_long_queue.py` | Bursts of 3 and 18 were no longer compared. | Requests and commits are held flat at those sizes too. The looks are not, since they grow until some jobs are far enough back to sleep. |
| `cli/test_ordinary_figures.py`, `client/test_track.py` (small steps) | The counts had grown 10 to 90 times. | The old ones still pass, and run beside the new. |
| `client/test_long_lists_of_changes.py` | 200 steady stations were added. With the old input the report says that most stations share a fall of 51%, which is right, and lists none. | That input has a test of its own. |
| The deleted `test_doubtful_changes.py` | We found no successor to its test that an earlier week's noise is scaled with it. | `cli/test_scaled_noise.py` has its two cases on real fits. |

### As strict as before

| Change | Why |
|---|---|
| `tensor/stored_support.py` (2aebc603) | The stand-in has one node, which now also gets the shares of an erasure's search. No assertion changed. |
| `simulation/test_checkers.py`, the mixed export | The planted bug passes a new argument on. It must still be caught by the same rule. |
| `found_in` for `glob` and `rglob` (34a01978) | The patterns match the same names, hidden ones too. A folder that has gone has nothing to find. |
| `faults/checker/neighbours.py` | The earlier epoch's machines count only until a planned epoch's first work, while its workers train on there. A stall for any other machine still breaks the rule, and has its forgery. |
| `simulation/test_takeover.py` | The bound of 2 s is the same, and the story must still pass the limit of fruitless epochs. |
| `simulation/test_side_by_side.py` | It states the new rule exactly. A small job must still run beside a large one. |
| `simulation/test_slow_disks.py`, `test_open_limits.py`, `test_dataset_notes.py`, `cluster/test_unmounted_ledger.py` | An expected failure passes on any failed assertion. These say what happens at the limit. They do not remove the limits: an add stalls while every copy of the notes is lost, and a host without disk and record founds an empty ledger. |
| The deleted `test_verify_progress.py` | Its workers are gone. `test_verify_a_dataset.py` demands rising progress from 0 to 1. |
| The deleted `test_replaced_values.py` | No label reaches the ledger now, so nothing empties its log. `test_riders_in_etcd.py` searches every byte, and `test_machine_starts.py` deletes on a full disk. |
| The other eight deleted files | By their commits and the names of their tests, they went with stability, the single predictive figure, verification in parts, the readers' editions and the old order of files. We did not look for a successor to each test. |

27f65bc9 changed which of two tied ranks a fit keeps, and so its forgery was no longer a breach. This reader replaced it with one for each side of the new rule, which needs another reading.

### Weaker since the product is

| Test | What the product no longer does |
|---|---|
| `simulation/test_upgrading.py` | An unfinished fit of the first release begins again, and may end above its earlier loss. The changelog says to let it finish first. |
| `simulation/test_undone_erasures.py` | It does not say that a receipt is lost. But no fit reads a dataset after any restore until `reopen`, which the tests demand. |
| `cli/test_emptied_dates.py` | One week with a dark day and no mode of weekdays is refused, with the mode to add. That is [a decision](fitting-only-what-is-right.md). |
| `tensor/test_period.py` | A named date with 3% of the usual rows is refused until it is closed. The same file tests that. |
| `client/test_track.py`, a cold fit among warm ones | With the old counts, a component whose 100 taps move wholly to other stations is not called drifted. With 1,000 it is. We did not find why. |

### Two earlier cases that were adapted

Both need another reading. Case analyst-11 now gives `--dated-by service_date`, for which the fit asks, and lists no anomaly. Case pages-9 takes the middle of the predictive interval for the figure that it replaced, with the same bound of 0.02: 0.089 against a true 0.094. Case analyst-13 still does not stage, since its hours are plain numbers without a weekday.
