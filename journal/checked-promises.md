# Each promise, and what checks it

| In the tables | Means |
|---|---|
| A quoted name | A rule of the [fault tests'](../docs/testing.md#fault-tests) checker, which holds every record against all of them |
| Any other name | A test, without `test_`, in `tests/faults/` unless a folder is given |
| Simulated | `tests/simulation/` alone, and not real processes |
| Separate machines | [Single runs](../docs/testing.md#results). Clocks two days apart and full disks under all of etcd were tried only on an earlier release. |

File formats and options are checked by `tests/tensor/` and `tests/cli/`. Figures for speed and fit stand beside their benchmarks.

## P1 to P5

Each rule holds for each job by itself. The long form runs several at once.

| Promise | Check |
|---|---|
| P1: a saved version is on two machines | "a saved version is on two machines": each shard and dictionary was read back from two machines' disks, with its checksum, before the commit |
| ... durably | simulation `a_missing_fsync`; cluster `the_data_is_synced_before_it_has_a_name...`; power losses on separate machines |
| ... and a holder's restart voids what is not committed | Simulated: `a_holders_restart_voids...` |
| P1: and in two zones; a result outlives a zone, or half of the machines in a row | Simulated: `checkers/zones.py`, `test_zones.py`, `test_copysets.py`. With etcd: cluster `a_result_outlives_one_zone_of_three`. |
| P1: recovery resumes from the latest version or a newer step | "recovery resumes from the latest saved version or a later step", on each shard's numbers; "the latest version never goes back" |
| ... and lost private rows are refitted before a save | "lost private rows are refitted"; simulation `a_save_before_the_lost_private_rows...` |
| ... and survivors keep their work | Simulated: `test_resuming.py`. The long form must meet a recovery from memory, but any epoch may start from the latest version. |
| P2: exactly once, or not at all, never partially | "rows that are read hold each exchange once", "a version is the center as of one step", "no exchange is in two steps" |
| ... also where relays add exchanges up | The same rules, in `relays_and_heads_of_rows_are_killed`, and in the long form above 32 nodes or with `--rows`; two of every seven simulated seeds |
| ... and where the tree adds replies up | The rules on losses and rest, with the same runs; simulation `a_sum_holds_each_term_once...` |
| A retry has the same name and content; every owner uses the same weights | "a retry repeats its part", "a part arrives as it was sent", "every owner gets the same weights" |
| P3: versions in increasing order | "versions never go back", across all clients; "a restart gives up its versions"; "versions are listed in order"; "a result is final" |
| P3: readers see only saved versions | "readers see only saved versions" |
| P3: a fit matches a recomputation | "the loss matches a recomputation" for all ten losses, "the fit matches a recomputation" for Poisson and Gaussian, "the fit follows from the recomputed loss" for the rest, "a version has one fit". Only versions that were exported are recomputed. |
| P4: an unreachable shard shows as `stalled`, by name | `an_owner_is_paused_for_30_seconds`, `a_worker_cannot_reach_an_owner`, `a_job_whose_coordinator_cannot_answer...` |
| ... within 5 s | "a stall shows within 5 s" and "a stall stays shown", in the long form only; their own tests are in `test_stall_rule.py` |
| ... also for a node whose speaker in the tree is silent too | `a_paused_machine_stalls_a_job_that_does_not_use...` |
| ... also by a leader that has just woken, or just taken over | "a stall stays shown"; simulation `a_leader_that_wakes_before_an_owner...`, `status_does_not_say_running_before...` |
| ... and when every node is down | cli `jobs_survive_a_restart_and_a_stall_gives_status_4` |
| P4: no convergence meanwhile | "nothing is saved while a shard is unreachable", "only the last version converged" |
| P4: never mixed versions | "an export is one version's rows", "a version always exports the same", "an export is the version asked" |
| With every holder lost, a job stalls, never falls back, and lets the next run; `restart` begins again | `with_every_holder_of_a_shard_lost...` |
| P5: faults cost time, never the answer | "faults fail no job", "an accepted job is never lost", "every job ends once the faults stop", "no internal error", "a converged fit is good" (Poisson by any method: 90% of the planted model's fit) |
| P5: an old or empty disk | `a_machine_returns_with_an_old_disk_and_then_an_empty_one`; "a revision of the ledger has one value" |
| An old epoch can do no harm | "an ended epoch saves nothing", "epochs never go back"; `a_coordinator_wakes_from_a_pause_with_a_commit_in_hand` |
| No promise depends on clocks | simulation `no_promise_depends_on_clocks`; separate machines, with clocks up to two days apart |

## Datasets

`a_dataset_outlives_a_fault_at_each_change` checks D1 to D4 on real machines with etcd. So does the long form with `--datasets`, but it never sends a `refresh`. In the simulator, `checkers/changes.py` and `checkers/datasets.py` judge every story, and each seed of `--datasets`.
Datasets in zones, on really full disks and after `resume --lose-history` met real processes only in [single runs](../journal/bugs/a-datasets-operator-was-misled.md#what-was-run).

| Promise | Check |
|---|---|
| D1: a confirmed change is durable on two machines, in two zones | Simulation, with the planted bugs `a_file_that_is_saved_on_one_machine`, `..._in_one_zone` and `a_change_that_is_confirmed_without_its_commit` |
| ... whole or not at all, and once | Simulation `kill_the_leader_at_the_commit`, `fill_the_disks_under_an_add`, `a_commit_that_lacks_a_file` |
| D2: a job sees one version, and names it | Simulation `change_it_under_a_slow_fit`, `delete_it_under_a_fit`, `a_pin_that_is_not_heeded` |
| D3: the tensor is that of the files | cli `adds_in_any_order_give_duckdbs_tensor`; every simulated fit's blocks, against a plain list of rows |
| D4: what is dropped, erased or deleted leaves every disk | Simulation `erase_while_a_machine_is_away`, `an_erasure_is_pending_on...`, `a_deleted_dataset_leaves_a_machine...`; cli `no_stored_file_spells_out_an_erased_rider` |
| ... and no add brings it back | Simulation `change_it_in_every_way`, `an_erasure_that_later_adds_forget` |
| A refresh publishes no result before its add is confirmed, and is safe to repeat | Simulated: `test_refresh.py`. Real processes met faults in each phase only in [single runs](#a-model-run-check-of-the-refresh-the-job-service-and-late-blocks). |
| Repair, scrubbing, `drain` and `forget` cover datasets; new machines take their share gently | Simulated: `test_dataset_upkeep.py`. What moving costs a large fit is **not checked**. |
| Whole weeks can be dropped from full disks, and so can a week that is lost | Simulated: `drop_from_full_disks`, `drop_a_lost_week_behind_a_stalled_add` |
| Backup and restore work as printed, and say that later erasures are undone | `tests/cluster/test_dataset_backups.py`; simulation `a_machine_that_starts_long_after_a_restore...` |
| A ledger that goes back to files that are gone takes the disks' version | Simulated: `a_ledger_that_goes_back_to_files_that_are_gone...` |
| A dataset outlives an upgrade | **Not checked**: no earlier release has datasets |

## Loading and fitting

| Promise | Check |
|---|---|
| A partial tensor is never fitted; a resent piece counts once | "a partial tensor is never fitted", with the recomputed loss; `nodes_are_killed_while_loading...` |
| A failure during loading costs only the lost blocks, and no survivor is sent a row twice | Simulated, with planted bugs: `test_loading.py`, `a_survivor_is_never_sent_a_row_again`, `a_load_ends_although_no_epoch_lasts...`. On real processes only the loaded tensor is checked. |
| A load that keeps meeting failures reads again only the lost nodes' pieces, and ends | `kept_chunks_fill_a_lost_block...`; simulation `test_churn.py` |
| `loaded` means that blocks and labels have all their copies, so the job outlives any two machines and their input | Simulated: a checker of every job; `once_loaded_a_job_outlives...` |
| A file that changes after listing fails the job; one that a single machine has lost does not | Simulated |
| Listing waits for a machine that may hold files; an unreadable piece stalls the job by name | Simulated; cli `test_which_files.py`, on machines with folders of their own. A real NFS server is **not checked**; `tests/listing/` for stamps, mounts and links |
| A read of the input that hangs is given to another machine, or stalls its job by name; an export gets round a hung result folder | Simulated: `test_hung_reads.py` |
| Slow input is loaded in the end; a read that never ends is tried ever more rarely | Simulated: `reads_that_are_taken_for_hung...`, `a_read_that_never_ends...`. A real dead mount is **not checked**. |
| Empty blocks, and more owners than rows | Simulated |
| A lost block is rebuilt from the input | `a_local_cluster_rebuilds_a_lost_block_from_the_input` |
| ... and holds the same entries, or the job fails | cli `a_job_goes_on_only_with_the_tensor_that_it_loaded` |
| Blocks are copied once the fit has taken half of the load's time, or at once after a failure or a drain | The times are **not checked**. Simulation `on_one_host_only_the_first_failure...`. |
| Steps do not wait for stragglers, whose proposals count once | Simulated, with planted bugs: `test_standing.py`. Fits: `test_late_blocks.py`. |
| A fit that is not finite is never saved; divergence goes back to the latest version | "a fit is finite"; simulation `a_divergence_returns...` |
| A job never ends on a version worse than its best | "a job ends on, and goes back to, only its best version", by the objective in the ledger; simulation `test_best_version.py` |
| A failure in the search costs one generation at most | "a failure in the search costs one generation at most", "a generation's models are on two machines"; `a_searcher_the_coordinator_and_then_all...`; simulation `test_search.py` |
| A search whose models are lost or unreadable begins again, and such a block is rebuilt | Simulated: `a_search_whose_models_are_lost...`, `a_block_whose_copies_are_all_spoilt...` |
| With several ranks, the promises hold for each; the result predicts best, and has converged only if all have | Every rule, by rank; "a job ends as its ranks did, on the one that predicts best"; `nodes_are_killed_within_and_between_the_ranks...`; the long form; simulation `test_ranks.py` |
| Training starts from the search's best model | "training starts from the search's winner", by the file's name; model `a_search_goes_on_while_it_gains...` |
| After 8 divergences a job stops on its best version, and fails only if it has none | Simulated: `test_diverging.py`, `a_fit_that_keeps_diverging...` |
| A time limit ends a job as not converged, with a result | cli `a_time_limit_gives_status_3...`; the long form's ordinary jobs |
| ... counts loading, but neither the queue nor the final save, and outlasts a recovery | Simulated: `test_queue.py` |
| Converged: every block has exchanged afresh | "every block exchanges afresh before convergence" |
| Converged: the last rounds were at rest | "a fit converges only at rest", from the workers' reports; "further passes gain little", by 30 passes over an exported Poisson fit. Groups of slices: model `one_quiet_group_that_gains...`. |
| Converged or stopped: private rows are refitted to the final shared rows | "the last step refits every block"; `an_owner_and_then_the_coordinator_are_killed_in_the_final_refit`. How well they then fit: model `stopping_at_any_time_gives_refitted_rows`. |
| A fit that is struck while it has momentum resumes, and converges | `an_owner_and_the_coordinator_are_killed_in_training_with_momentum`, for Poisson, Poisson on a replicating grid, Poisson by `average`, and Gaussian; "an epoch begins with every block", "an epoch begins with the momentum of the step that it resumes from", "a step behind a barrier waits for every block". Under frequent failures: model `short_epochs_neither_hold_up...`. |
| A thousand machines | **Not checked** under faults. The long form has 256 nodes on one host, as 8 machines. |
| Every loss and method recovers | `each_loss_and_method_recovers...` (each loss with one method). The long form fails "the run covers every case" unless each loss and each method was exported after a recovery. |
| Sampled zeros are scored on the same cells after a recovery | **Not checked** under faults: these tensors are summed exactly. |
| `tied` ends as `stopped` where it rests short of an optimum | model `tied_does_not_call_a_poor_resting_place_converged` |
| A block or shard may exceed 2 GiB | cluster `a_message_may_be_longer_than_32_bits...`. **Not checked** under faults. |
| Above 32 workers a node talks only to its row and column | Simulated: `in_rows_each_node_talks...`, `loading_keeps_to_the_rows_and_columns` |
| No rows or entries pass through the coordinator; no process holds the long mode's labels | **Not checked** |

## Failures

| Promise | Check |
|---|---|
| Any node can become coordinator; the whole cluster can restart | `a_worker_an_owner_the_coordinator_and_then_all_are_killed` |
| The ledger outlasts a minority's death or pause, and a wiped or old member is replaced | `ledger_members_are_killed_and_paused`; `tests/cluster/test_machines.py`, where a write goes round a paused member |
| An old disk on a ledger host never takes the ledger back; only the operator gives up an absent host | `an_old_disk_and_a_lagging_one...`, `after_a_power_cut_the_operator...`; the long form; `tests/cluster/test_resuming.py`; every order in a model of 3 hosts, and a bounded one of 5, with planted bugs: `test_restart_rules.py` |
| A kill for lack of memory is named, and fails a job that keeps causing it | Simulated: `test_memory.py`; cluster `a_node_that_is_killed_for_memory...`, with an imitated count of kills |
| A damaged, copied, forked or foreign ledger disk does not vote, and costs no sound log | `tests/cluster/test_ledger_disks.py`; seeded stories of 3 and 5 hosts in `test_restart_stories.py`. A ledger that goes back stalls the jobs: `test_rollback.py`, and simulated in `test_going_back.py`. |
| The steps for [backup and restore](../docs/backup.md) work as printed; a copy of a local cluster is its own | `tests/cluster/test_backups.py`. Jobs that run during the backup are **not checked**. |
| Under a bare mount point, a ledger host founds and joins no ledger, and nodes save no files | `tests/cluster/test_unmounted_ledger.py`, `test_unmounted_nodes.py` and `test_disk_ids.py` |
| A member that is damaged as it runs gives no wrong answer, and confirms no write alone | `tests/cluster/test_damage_while_running.py` |
| A ledger may have five members, or one | cluster `one_of_five_is_replaced...`, `nodes_answer_are_restarted...`. **Not checked** with a job under faults. |
| A partition, or a leader that is cut off from the nodes and the ledger, costs only time | The long form, with imitated cuts; separate machines, with real ones |
| A slow ledger does not keep deposing leaders; a leader that is cut off from all gives way | Simulated: `a_ledger_slower_than_the_lease...`, `a_first_leader_that_is_cut_off...` |
| On a local cluster, a paused writer holds up no reads, and writes only for a time | `tests/cluster/test_paused_writer.py` |
| A member whose disk is full keeps its log, and resumes when there is room | cluster `a_full_disk_never_leaves_a_founder_without_its_log` |
| A node starts again on a full disk | cluster `starting_again_neither_takes_room...` |
| Without a majority of the ledger, nothing is saved, `status` shows a stall and then fails, and jobs go on when it returns | `without_a_majority_of_the_ledger...`; simulation `a_job_outlasts_an_outage_of_the_ledger`; separate machines. The 5 s and the 30 s are simulated: `test_stalls_in_time.py`, `an_attempt_does_not_outlast_the_patience`. |
| A silent node is waited for [as stated](../docs/failures.md#how-long-a-silent-node-is-waited-for); a busy leader causes no stall; joining costs the ledger a few reads a node | Simulated: `the_promised_waits_for_a_silent_node`, `test_suspicion.py` |
| Lost blocks go to spare nodes | Simulated: `lost_blocks_go_to_spare_nodes...`. The long form has epochs with spares under every rule. |
| An inner node of the tree that fails is gone around, and takes nobody with it | The long form with `--rows` kills, pauses and cuts off inner nodes under every rule; simulation `an_inner_node_that_fails...`, with planted bugs |
| The leader talks to few nodes, however large the cluster | Simulated: `the_busiest_idle_node...`, `in_a_whole_job_the_leader...` |
| A takeover moves no owner; another successor takes over if the first is lost too | Simulated: `a_takeover_moves_no_owner`, `another_successor_takes_over...` |
| A swap that timed out is undecided; a late one cannot go backwards; reads pass through the log | cluster `a_swap_whose_answer_is_lost...`, `reads_pass_through_the_log`; simulation `a_late_commit...` |
| A full link stalls no job, and hides no cut or pause | Simulated: `test_full_links.py`, `test_budget.py`. On sockets: `test_starved_connections.py` |
| A corrupt file is passed over when it is read | `corrupt_files_are_passed_over`; in a recovery also simulation `damaged_copies_count_as_missing` |
| Damage that nobody reads is found by the scrub | "no damaged copy is left", with the 12 hours set to 4 s: `damage_that_no_job_reads...` and the long form. Simulation `a_copy_that_rots...`. |
| A node whose disk fails goes on working, and copies go elsewhere | Simulated: `a_failed_disk_fails_no_job` |
| Full disks stall a job, which then goes on | `full_disks_stall_a_job_until_two_have_room`, with imitated errors. Really full disks, under etcd too, on separate machines. |
| Disks with no room at all refuse no job | Simulated: `a_full_disk_beside_one_with_room...`, and the random seeds. The fault tests' full disks still report free space. |
| A job too large for the memory or the disks is refused | cli `a_job_too_large...` for memory; for disks, simulation `a_job_that_no_disk_has_room_for...` |
| A hung disk counts as failed; an unreadable copy is replaced; a job that waits for a node writes nothing | Simulated |
| Saving goes round a slow holder | Simulated |
| Lost copies are replaced | "lost copies are replaced"; "a third copy follows", in the long form, but for a local cluster, which keeps two. Disjoint triples are **not checked** on real processes. |
| A drained machine becomes safe to stop, and no sooner than it is | `machines_are_drained_and_join_during_a_job`; simulation `test_drains.py`; cli `test_draining.py` |
| A leader does not outlive a ledger that went back | Simulated: `test_going_back.py` |
| A second machine with one name is refused | cli `test_twins.py` |
| `forget` ends the wait for a machine that is gone | cli `a_machine_is_drained_stopped_and_forgotten` |
| Of two nodes that cannot reach each other, the worse placed is set aside, even if it leads | `a_worker_cannot_reach_an_owner`; simulation `a_leader_that_hears_all_and_reaches_none...` |
| Each slice's exchanges count once when ranges move, also beside the node that had them | Simulated, with planted bugs: `test_range_assignment.py`. Real fits: faults `test_deals.py`, cli `test_reassigned_fits.py`. |
| A node that joins gets work; one that keeps failing is set aside; failures together cost one epoch | Simulated |
| The times in [promises](../docs/failures.md#when-something-fails), other than the 5 s and the waits for a silent node | **Not checked** |

## Jobs and results

| Promise | Check |
|---|---|
| Waiting jobs start in order, and survive restarts, with their uploads and warm starts | "jobs start in order", for listed jobs, by the ledger's writes; `queued_jobs_uploads_and_warm_starts_survive_a_restart_in_order`; `failures_under_other_jobs_cost_a_queued_one_no_place` |
| A machine's failure disturbs only the jobs that use it, unless it leads | "a failure disturbs only the jobs that used the machine", for kills and pauses but not cuts; `a_failure_disturbs_only_the_job_on_that_machine` |
| Submitters take turns and keep their own order; priority starves nobody; a drop or an erasure waits for no fit | Simulated: `test_fair_shares.py`. The cores: cluster `test_threads.py`. |
| Large jobs run one at a time, with small ones beside them; a job waits for memory; a new leader moves no job | Simulated: `test_side_by_side.py`, and the seeds from 10⁹. The fault tests' jobs are all small. |
| A sum for `anomalies` takes its turn among jobs, and is right or refused | `a_sum_beside_a_job_outlives...`; simulation `test_summing.py`, and the seeds from 10⁹ |
| A warm start keeps the components' order | "a warm start keeps the components' order", "a warm start names its origin" |
| A stall clears by itself when its cause does | `with_every_holder_of_a_shard_lost...`, `full_disks_stall_a_job...`; simulation `test_stalls.py` |
| ... within 5 s of a missing file, and a minute of a mended disk or input folder | Simulated: `test_stall_times.py`, which allows 0.1 s more for the new epoch |
| ... and the job is `queued` again if the next one still runs | Simulated: `a_job_whose_stall_clears_is_queued...` |
| A job that keeps crashing its workers lets the next pass | Simulated: `a_job_that_crashes_its_workers...`; the tenth epoch in `test_queue.py` |
| An upload goes round a paused node; a dead client's upload holds up no other job, and is deleted | Simulated |
| One job's failure does not touch another; `--stall-timeout` gives status 4 | `tests/cli/test_service.py` |
| Cleanup spares the latest version, and any that is being exported | "the latest version is not cleaned up"; "cleanup spares a version that is being exported", "an export holds its version", "an export lets go only when it has its files", "a hold ends only by its own export", with exports delayed by 8 s in the long form; `an_export_gets_round_a_paused_coordinator...`; simulation `an_export_holds_its_version...` |
| Cleanup removes what is not kept | "cleanup leaves only the kept versions", in the long form: the last, or for an unfinished job the two latest and the best. Blocks and uploads: simulated. |
| An export outlasts the death or pause of a holder | `nodes_are_killed_while_loading...`, `an_export_gets_round_a_paused_coordinator...`; simulation `an_export_outlives_the_death...` |
| A dead client's export lets its version go, whatever its clock said | Simulated: `a_cancelled_job_lets_go_of_a_version...` |
| A cancelled job can be exported and restarted | `each_loss_and_method_recovers...`; the long form |
| An interrupted client leaves a standing cluster's job running, and removes a cluster of its own | cli `ctrl_c_says_how_to_reattach...`, `a_stopped_fit_leaves_no_process_or_file` |
| `verify` catches a wrong figure or other input | client `a_wrong_figure_is_caught`, `other_input_is_caught` |
| The nodes verify files that the client lacks, and every figure is exact | cli `test_verify_on_nodes.py`; simulation `test_verified_ranges.py` |
| An open result never mixes with its replacement | client `an_open_result_never_mixes...` |
| Anything stored in an unknown format is refused | client `damage_is_named`; cluster `a_damaged_cluster_is_explained`, `test_formats.py` |
| What an earlier release stored opens, and its documented commands run | `tests/upgrade/`; tensor `stored_blocks_come_back_the_same...` |
| `delete` reaches every node, also one that returns later | "a deleted job is gone", "a deleted job leaves no file" |
| A result appears whole or not at all, and overwrites nothing unasked | Every failed export must leave no folder; `tests/client/test_staging.py`. A client's power loss is **not checked**. |
| A killed client leaves a whole result in place and no hidden folder | cli `a_killed_export_leaves_a_whole_result...`; client `test_scratch.py` |
| A job reads and writes objects whole while nodes fail | `nodes_are_killed_while_they_read_and_write_objects`; the long form with `--objects` |
| A bucket with versions gets no second copy of a factor; a dead writer's uploads are aborted | cli `a_bucket_with_versions...`, `a_killed_export_leaves_nothing`, `a_writer_that_wakes...` |
| A result in object storage is whole or absent; of racing exports one at most succeeds; a replaced object is noticed | cli `a_result_is_whole_wherever...`, `of_racing_exports...`, `a_reader_notices_a_replacement`, `objects_are_listed_as_files_are`. All on a stand-in server: Amazon's S3 is **not checked**. |
| A request to object storage that lands late, or an export that wakes after another, changes nothing | cli `test_late_requests.py` |
| Object Lock, directory buckets, and servers that ignore `Range` or `If-Match` | cli `test_object_servers.py`, on mocks of the documented rules |
| Throttling and outages of object storage are waited out; a fit that cannot be written is kept; other objects are never deleted | cli `a_fit_waits_out_a_server...`, `a_fit_that_cannot_be_written...`, `nothing_else_is_replaced`, `an_object_that_is_only_named...` |
| `predictive_fit` is of entries that the rows were not fitted to | cli `test_predictive_fit.py`. The fault tests do **not** recompute it. |
| `assign` moves no other mode, and a label's row depends on no other label | cli `test_assign.py`. **Not checked** under faults. |
| A trace has no time outside a phase | Simulated: `test_trace.py` |
| A result's events are the latest 200, and failures survived have the kind `failure` | Simulated: `test_events.py` |
| A forked process can open a `Cluster` of its own | cli `a_forked_process_opens_its_own_cluster...` |
| A local cluster says that its copies are on one host | `tests/cli/` |
| A network file system, and an upload of over 1 GiB, are refused | cluster `a_network_file_system_is_refused`; cli `a_file_too_large_to_send...` |

## Security and machines

| Promise | Check |
|---|---|
| Strangers and garbled frames are dropped, by nodes and by etcd | cluster `strangers_are_dropped`, `a_garbled_frame_costs_only_its_connection`, `etcd_refuses_a_caller_without_the_certificate` |
| A proof is good for one connection; frames have a size limit | `tests/cluster/test_frames.py` |
| Messages hold only declared types and arrays of numbers | `tests/cluster/test_codec.py` |
| `--omit-mode` exports no factor of that mode; a report hides people, and shows labels as text | cli `a_job_from_submit_to_a_shared_export`, `uploaded_input_and_a_warm_start...`; client `report_names_patterns...` |
| The report, `strip` and `inspect` give no label or date of a private mode, and `strip` no component of a handful of riders | client `test_privacy.py` and `test_stripping.py`; cli `test_public.py` |
| Nodes read and write only under the data folders and prefixes | cli `files_travel_where_the_nodes_may_not_read_or_write`, `nodes_read_and_write_under_their_prefix...` |
| Folders and keys are private; certificates survive a wrong clock | cluster `folders_are_private`, `tests/cluster/test_config.py` |
| The dashboard is closed to strangers | cli `the_dashboard_answers_only_holders_of_its_token` |
| The metrics show a dead node, a stall and a lost ledger | `tests/cli/test_dashboard_faults.py` |
| Off loopback, the dashboard speaks only TLS | cli `the_dashboard_speaks_tls...`, `a_local_cluster_has_no_dashboard_off_loopback...` |
| Nodes are restarted, and end with their command; a second ledger is never founded | `tests/cluster/test_machines.py` |
| A machine that is stopped gives etcd 3 s | cluster `etcd_is_asked_to_stop...`, with a stand-in for etcd. That a leader hands over in that time is **not checked**. |
| `cluster up` restarts only dead nodes, and jobs resume; `down` stops even a paused node | cluster `up_restarts_only_the_dead...`, `down_stops_everything...`; cli `jobs_survive_a_restart...` |
| The weekly script, the tutorial and the Python page work as printed | cli `the_weekly_script`, `the_tutorial`, `the_python_page` |
| etcd releases that cannot serve are refused | cluster `etcd_releases_that_cannot_serve...`. An upgrade that fails keeps its data: `an_upgrade_that_cannot_run...`. Releases after 3.4 are **not checked** by running them. |
| Replacing the keys keeps the jobs | `replacing_the_keys_keeps_the_jobs...` |
| The systemd units; `--listen` behind NAT; the 2 MB limit on a node's log | **Not checked** |

## A model-run check of the refresh, the job service and late blocks

A model that wrote none of these changes recorded what real clients sent and got while nodes failed. The clusters had three etcd members and 4 to 8 machines, in network namespaces on one host, with default settings. The code was that of `313c691b` to `22b6db0b`. Only the last two rows below use the project's own tools. The others used scripts that are not in the repository, and worked each answer out again from the generated rows.

The host's 32 cores had a load of 60 to 140 from other work. So no time here says anything about speed.

| Promises | What ran | Checked | Broken |
|---|---|---|---|
| An accepted job is never lost or run twice; answers are right; versions are in order | 7 crowds of 40 to 100 clients, beside adds and erasures. The leader, workers and all machines were killed, paused, cut off, emptied or given an old disk. | 849 results. In five crowds, half of the jobs were deleted and the list of jobs was compared. | One crowd missed its time limit (4 below) |
| A stall shows within 5 s | The leader was paused or cut off under a crowd, or every machine was killed. | 378 waiting clients, of whom 375 saw it within 3.9 s. The other 3 were queued and saw none, and a new leader answered other clients after 2.7 s. | None |
| Jobs go on while a ledger host is replaced | All three were replaced under a crowd: one running, one dead, and one with the command and the new host killed. The leader was killed after each. | 73 of those results | None |
| A refresh is whole, is safe to repeat, and publishes nothing before its add | 87 refreshes of 100,000 to 4 million rows a week, with late rows and corrections. In 76 the client, the leader, a holder or all were killed or paused, in a drawn phase or just after the end. 25 ran beside an erasure or a second refresh. | 116 results, 13,812 looks at the dataset, 84 fits of counted cells and 16 runs of `verify` | A node did not return (5 below) |
| P2 and P3 with late blocks | 5 keyed refreshes of 85 million taps at rank 32 on 8 machines, with 14 faults from the start of training on | Totals were exact, and `verify` agreed within 1.2e-9. Fits were 0.2814 to 0.2815, and 0.2813 in the week without faults. | None |
| D1 to D4 | Two histories of four datasets under 31 faults. The first lacked `--reverts`, so 45 of its requests were refused. | 144 fits. After these and three series of refreshes, every disk was searched for erased labels, with its write-ahead log and etcd's files. | None |
| All rules of the fault tests, with the default numbers of nodes | `FAULTS_FEW_NODES=1 python -m tests.faults --nodes 8 --machines 8 --analysts 6 --blocks 4 --datasets --seconds 200 --most-seconds 300 --gap 2 --stall-limit 5`, with `--seed 7301 --share 0 3`, and with `--seed 7302 --share 1 3 --rows` | 82,279 reads replayed, 381 losses recomputed and 88 stalls timed | None |
| All rules of the simulator | 3,100 fresh seeds, with tiny jobs, refreshes, zones and uneven machines | | 3 seeds (1 below) |

The last round came after the fixes, at `22b6db0b`, and is not in the table. The crowd's storm gave 111 right results, and 169 waiting clients saw each stall within 4.2 s. Eleven refreshes, nine of them with a fault and a rival, were exact, and the disks were clean after the erasures and deletions. Of 300 more seeds, one failed (6 below).

No answer was wrong. These were the findings:

1. **The leader's process ended** when a client had deleted a job in the ledger, and its request then reached the leader too. Seed 1200072238 showed it at `f2ab43e5`, and 1200074018 and 1200074122 at `3f8c5bf4`. `30e8b37e` mends it, and its one line makes all three pass on those commits.
2. **A small fit without riders drifted for thousands of exchanges**, with no fault. A tiny job now has one block, and a lone block measured no noise. A table of 200 × 14 × 3 with 8 million taps took 940 to 2,622 exchanges, where two blocks took 8 to 198, and ended on a lower fit. Since `84429d0b` it takes 9 to 168. Our first guess, bfloat16 rows, was wrong.
3. **After a failure, small jobs resumed one at a time**, each behind a write to the ledger. They showed `stalled` for 9 to 14 s after a node that came back within seconds, and one for 37 s across four leaders. `98a4d42c` writes them together. The host was too busy to show what that gains.
4. **Open: a crowd gets little done under a fault every 8 to 15 s on a starved host.** In the worst run, 40 of 75 jobs had no result 100 s after the load ended. The nodes' logs show that all had converged about 30 s later. Its list lacked one job, probably since a client was ended between a deletion and its record; the script now records first. Soon afterwards, processes of these checks waited up to six times as long for a core as they ran. The same storm ended in time before and after, so it needs a quiet host.
5. **Open: a paused node did not return, once.** At `7edea56a` a machine with a node and a ledger member was paused for 7 s in a refresh's search. Its node then logged nothing and sent no heartbeat for the two minutes that were watched. The jobs went on without it, and their answers were right. The cause is unknown, and the process was gone before its stack was read. It did not recur in 112 more such pauses, or in 3,000 of 4 ms.
6. **Open: a record named a holder whose copy was not yet durable.** In seed 1200077014 at `22b6db0b`, a job ends on its best version. The new manifest names a fourth holder, whose slow disk has the file but has not synced it. The other three copies were durable, so P1 held. The holder seems to come from the nodes' lists of files. We did not try whether earlier code does the same.

Not tried: a real loss of power under the write-ahead log, full disks during a refresh, a shuffle through relays with a slow one, folders that are named for riders, and damage to an earlier job's rows or to a file's stored sums.
