# Bugs

One file for each bug, or for several with one cause: who found it, how it showed, its cause, the fix, its test, what failed and what it cost.
A case such as `storage-2` is a numbered find of the first independent testing (model-run), on `b34adea`. Bugs without one come from the project's records or from later testing.
[Independent checks of the fixes](../checking-the-fixes.md) has the testers' verdicts.

## Open, wholly or in part

| Bug | Cases |
|---|---|
| [With `--no-reverts`, a late correction lost to a repeat of the old row](a-late-correction-lost-to-a-repeat.md) |  |
| [One busy card was an anomaly](one-busy-card-was-an-anomaly.md) |  |
| [A file's size decided whether it was edited or corrected](sizes-decided-whether-a-file-was-edited.md) |  |
| [What still read as a change](what-still-read-as-a-change.md) |  |
| [`verify` held every row of a giant card](verify-held-every-row-of-a-giant-card.md) |  |
| [The fixes of comparisons left out too much](the-fixes-of-comparisons-left-out-too-much.md) |  |
| [An erased rider leaves three traces](erased-riders-leave-traces.md) |  |
| [Labels were hidden before they were summed](labels-were-hidden-before-they-were-summed.md) |  |
| [After `--settled-before`, old rows undid corrections unnoticed](settled-days-had-no-guard.md) |  |
| [Three kinds of input that look like sound ones](three-inputs-that-cannot-be-judged.md) |  |
| [A paused node once never came back](a-paused-node-never-came-back.md) |  |
| [With twelve nodes a core and full links, a stall can be false or late](busy-cores-make-stalls-false-or-late.md) | cluster 20 |
| [Jobs that still wait too long](jobs-that-still-wait-too-long.md) |  |
| [Large messages give way to programs that keep over 300 ms in a link's queue](large-messages-give-way-to-long-queues.md) | cluster 28 |

## Limits of any system

| Bug | Cases |
|---|---|
| [A damaged copy counts as a copy until it is read](a-damaged-copy-counts-until-it-is-read.md) | cluster 9 |
| [A ledger host that is restored with its memory votes with an old log](a-ledger-host-restored-with-its-memory-votes.md) |  |
| [A ledger that went back while no node ran could pass unseen](a-ledger-that-goes-back-can-pass-unseen.md) | cluster 11 |
| [Under `huber`, a lone slice of outliers takes components](a-lone-slice-of-outliers-takes-components.md) |  |
| [A part of the input passed for the whole](a-part-passed-for-the-whole-input.md) |  |
| [A person's name that ten riders share is shown in a column called `station`](a-shared-name-cannot-be-told-from-a-station.md) |  |
| [Cents in a column called `count` are taken for counts](an-amount-called-count.md) |  |
| [`transform` gives an empty sample of a wide matrix many events](an-empty-sample-of-a-wide-matrix-holds-events.md) |  |
| [An erasure fails on disks that hold no room back](an-erasure-fails-without-any-room.md) |  |
| [A flipped bit in a Parquet page without a checksum, or text cut between lines, changes the tensor](damage-that-leaves-a-valid-file.md) | input-24 |
| [Ledger hosts that lose disk and record together found a new ledger](hosts-without-disk-and-record-found-a-ledger.md) | cluster 12 |
| [Lost notes stopped erasures and drops](lost-notes-stopped-erasures.md) | cluster 14 |
| [A dataset is lost if machines vanish faster than their files are copied](machines-can-go-faster-than-the-repair.md) | cluster 2 |
| [Small misreadings and false refusals from the records](small-silent-misreadings.md) | input-24 |
| [A save waits for a slow holder, or has only two copies, where no other machine can step in](three-machines-cannot-keep-both-promises.md) |  |

## Fixed

| Bug | Cases |
|---|---|
| [A block on disk failed its load](a-block-on-disk-failed-its-load.md) |  |
| [A cell whose small counts added up to over 2³¹ failed its job](a-cell-of-billions-read-as-negative.md) |  |
| [A crowd's deletions undid each other, and one was told that its job never existed](a-crowds-deletions-undid-each-other.md) |  |
| [A gateway confirmed a guess, and other releases were misnamed](a-gateway-confirmed-a-guess-and-misnamed-releases.md) |  |
| [A kept write that failed after it was reported counted as an internal error](a-kept-write-failed-after-its-report.md) |  |
| [A label whose given cells were all zero was scored as a new one](a-label-of-zeros-was-scored-as-new.md) |  |
| [A long or full queue fails under one fault](a-long-queue-under-faults.md) |  |
| [A query waited behind a job that lacked a second machine](a-query-waited-behind-a-job-without-a-second-machine.md) |  |
| [After `--refill`, days that lacked stored files were fitted as whole](a-refill-that-lacked-files-was-fitted.md) |  |
| [A restore brought revoked tokens back to life](a-restore-revived-tokens.md) |  |
| [Six more holes in the fixes of adds](a-second-tester-of-the-fixes-of-adds.md) |  |
| [An S3 answer that was cut within its headers ended a listing](an-answer-cut-in-its-headers-ended-a-listing.md) |  |
| [An overlapping export counted twice where equal rows are usual](an-export-counted-twice-where-equal-rows-are-usual.md) |  |
| [`assign` divided a dense slice by other slices' values](assign-read-other-riders-values.md) |  |
| [Components were divided by the later weights](components-were-divided-by-the-later-weights.md) |  |
| [Fits ended on a sample's counts, and the check excused them](fits-ended-on-a-samples-counts.md) |  |
| [Four leads about later input](four-leads-about-later-input.md) |  |
| [After an erasure, a late file or an edited one undid corrections](hidden-names-and-edited-files.md) |  |
| [Hours that nobody observed were falls](hours-that-nobody-observed-were-falls.md) |  |
| [Intervals and stated sizes lacked the shared shift](intervals-and-stated-sizes-lacked-the-shared-shift.md) |  |
| [Small faults of refills and restarts](small-faults-of-refills-and-restarts.md) |  |
| [Sound fits were stopped](sound-fits-were-stopped.md) |  |
| [After a takeover, `status` read every kept job and blamed the ledger](status-read-every-kept-job.md) |  |
| [Three ways past the wait that follows a restore](three-ways-past-a-restores-wait.md) |  |
| [Holes in the fixes of tickets, counted riders and erasures](what-new-testers-found-in-the-gateways-fixes.md) |  |
| [A gateway's calls fought for the ledger](a-gateways-calls-fought-for-the-ledger.md) |  |
| [A new file was missing on its own node](a-new-file-was-missing-on-its-own-node.md) |  |
| [A refresh began a deleted dataset again, without its first add's options](a-refresh-began-a-deleted-dataset.md) |  |
| [A signal could fail to end the wait for an Iceberg table](a-signal-could-miss-the-wait-for-a-table.md) |  |
| [A takeover waited a whole patience for one paused node](a-takeover-waited-for-a-paused-node.md) |  |
| [A glob in `s3://` was refused for a key that it does not match](an-unrelated-odd-key-refused-a-glob.md) |  |
| [The export kept every file in memory](the-export-kept-every-file-in-memory.md) |  |
| [`verify` would have sent a wide result's shared factors to every node](verify-sent-a-wide-model-to-every-node.md) |  |
| [A ledger that caught up hid that it had gone back](a-ledger-that-catches-up-hides-its-loss.md) |  |
| [Jobs competed with the repair of a dataset's last copies](jobs-compete-with-the-repair-of-last-copies.md) |  |
| [With one machine of eight killed every 4 s, a large fit has no end](a-fit-has-no-end-under-frequent-kills.md) | cluster 5 |
| [On hundreds of machines, what a wide tensor's search found killed its three holders](the-search-s-winner-killed-its-holders.md) |  |
| [The command of a failed fit did not exit for minutes](a-failed-fit-s-command-went-on-adding-sums.md) |  |
| [A cancelled change had happened](a-cancelled-change-had-happened.md) |  |
| [A gateway took its client's machine for its own](a-client-unlike-its-gateway.md) |  |
| [A column named like an axis killed a node](a-column-named-like-an-axis-killed-a-node.md) |  |
| [One `--allow-overlap` switched the guard off for later commands](a-consent-outlived-its-command.md) |  |
| [A cut pass closed the center](a-cut-pass-closed-the-center.md) |  |
| [A dataset and its files took different questions, or described one tensor differently](a-dataset-and-its-files-answered-differently.md) |  |
| [A dataset that was begun again had its erased riders](a-dataset-that-was-begun-again-had-its-erased-riders.md) |  |
| [A deferred change lost the file of its quotes](a-deferred-change-lost-its-quotes.md) |  |
| [A file argument could name the whole result](a-file-argument-named-the-whole-result.md) |  |
| [A filter that was given twice left out one rider](a-filter-given-twice-left-out-one-rider.md) |  |
| [A first refresh did not give its dataset all its options](a-first-refresh-forgot-options.md) |  |
| [A fixed mode was assigned its earlier counts](a-fixed-mode-was-assigned-its-earlier-counts.md) |  |
| [A gateway fitted a half-synced file, and a stall never timed out behind a proxy](a-gateway-trusted-a-mirror-and-a-stall.md) |  |
| [A gathering step can keep a guess in the center](a-gathering-step-keeps-a-guess.md) |  |
| [A given zero counted as a rider](a-given-zero-counted-as-a-rider.md) |  |
| [A late layer was not rescaled](a-late-layer-was-not-rescaled.md) |  |
| [A dataset refused a filter by lookup if one cell was empty](a-lookup-refused-an-empty-cell.md) |  |
| [One tap of 2099 kept rows without a time through every drop](a-misdated-tap-kept-rows-without-a-time.md) |  |
| [A new client wrote through an earlier release's leader](a-new-client-wrote-through-an-old-leader.md) |  |
| [A record array was taken for a tensor](a-record-array-was-taken-for-a-tensor.md) |  |
| [A refresh that waited for a change kept that change waiting](a-refresh-held-the-turn-while-it-waited.md) |  |
| [After some restores, a fit read the dataset without `dataset reopen`](a-restore-could-skip-the-wait-for-reopen.md) |  |
| [A ledger host that was restored from a time with one voter served a second ledger](a-restored-host-elected-itself.md) |  |
| [A reversed amount failed a check](a-reversed-amount-failed-a-check.md) |  |
| [A small mode's counts were rounded beside a large mode](a-small-mode-was-rounded-beside-a-large-one.md) |  |
| [A stripped copy showed one rider](a-stripped-copy-showed-one-rider.md) |  |
| [The sum of the nodes' tables of cells had no bound, and its places wrapped](a-sum-of-counted-cells-had-no-bound.md) |  |
| [A test held `transform` against a fit that had not come to rest](a-test-held-a-transform-against-an-unfinished-fit.md) |  |
| [A verdict outlived the rows that had earned it](a-verdict-outlived-its-rows.md) |  |
| [A viewer got the fit of one rider](a-viewer-got-one-riders-fit.md) |  |
| [An analyst's answers came from the stripped copy](an-analysts-answers-came-from-the-copy.md) |  |
| [An erasure left a rider in lookup tables and in pairs](an-erasure-left-lookups-and-pairs.md) |  |
| [An erasure made other riders' corrections lose](an-erasure-reordered-numbered-folders.md) |  |
| [`--order` ignored the mark of thousands](an-order-ignored-the-mark-of-thousands.md) |  |
| [Each command chose its own periods](each-command-chose-its-own-periods.md) |  |
| [`dataset show` said "erasure: complete" while an erasure ran](erasure-complete-while-one-ran.md) |  |
| [An id that was wrapped for a spreadsheet became a second rider](ids-wrapped-as-formulas.md) |  |
| [Stored files were taken for new ones, and new ones for changed ones](known-files-were-taken-for-others.md) |  |
| [A late or repeated call changed what it never meant](late-and-repeated-calls.md) |  |
| [Lookups and pairs skipped what plain columns get](lookups-and-pairs-skipped-the-checks-of-labels.md) |  |
| [One odd day set the ordinary level](one-odd-day-set-the-ordinary-level.md) |  |
| [`--order COLUMN` kept the stale row for some times](order-by-a-column-misread-times.md) |  |
| [Ordering a tile's labels could write 7 bytes past a buffer](ordering-a-tiles-labels-could-overrun.md) |  |
| [Ordinary events stopped a dataset's adds or fits](ordinary-events-stopped-a-dataset.md) |  |
| [Proxies broke a gateway's calls](proxies-broke-calls.md) |  |
| [Refusals told on which days a rider travelled](refusals-told-a-riders-days.md) |  |
| [Under a path prefix, signing in posted the token to another application](sign-in-left-its-prefix.md) |  |
| [Small faults of restores, scripts and later input](small-faults-of-restores-and-scripts.md) |  |
| [Small Parquet pages took quadratic time](small-parquet-pages-took-quadratic-time.md) |  |
| [A result's sums lost a label whose signed values cancel](sums-lost-a-label-whose-values-cancel.md) |  |
| [An add reported some superseded rows as dropped](superseded-copies-were-reported-as-dropped.md) |  |
| [The gateway lost notes, left refusals unrecorded, and miscounted its calls](the-gateway-lost-notes-and-refusals.md) |  |
| [The gateway's pages froze it, hid reasons, and did not recover](the-gateways-pages.md) |  |
| [The ledger kept names that could be a rider's](the-ledger-kept-names-that-could-be-a-riders.md) |  |
| [The lowest versions that were allowed crashed the demo](the-lowest-versions-crashed.md) |  |
| [The weekly script, run again in a week, deleted people's files](the-weekly-script-deleted-users-files.md) |  |
| [Two kinds of rest passed for convergence](two-kinds-of-rest-passed-for-convergence.md) |  |
| [Of two modes from one column of a dataset, the first had one label](two-modes-of-one-column-collapsed.md) |  |
| [`verify` trusted what the fit had trusted](verify-trusted-what-the-fit-trusted.md) |  |
| [An erasure overlooked jobs that had the rider, and listed some that had not](version-numbers-told-what-an-erasure-had-reached.md) |  |
| [Holes in the fixes of refills and of known files](what-a-new-tester-found-in-the-datasets-fixes.md) |  |
| [Thai and Iranian years were taken as Gregorian](years-of-other-calendars.md) |  |
| [A command that was stopped while it read a Delta table could abort](a-stopped-command-could-abort.md) |  |
| [`verify` on the nodes began again from nothing](verify-began-again-from-nothing.md) |  |
| [An export could fail beside the migration of its job](an-export-failed-beside-the-migration.md) |  |
| [A fault test waited for an epoch that never came](a-fault-test-waited-for-an-epoch-that-never-came.md) |  |
| [Tests that could fail by chance](tests-that-could-fail-by-chance.md) |  |
| [A copy that was not yet synced could be counted](an-unsynced-copy-was-counted.md) |  |
| [A round that lacked a restarted block's gain could still end a fit](a-restarted-blocks-round-ended-a-fit.md) |  |
| [A fit began again when its search's winner or its labels were lost](a-fit-began-again-for-its-lost-search.md) |  |
| [Fifty clients at once wait minutes for small jobs on weak machines](a-burst-of-clients-waits-for-minutes.md) | cluster 21 |
| [A ledger of three survives no further fault during `cluster replace`](a-fault-during-a-replacement-stops-a-ledger-of-three.md) |  |
| [An add of tens of thousands of files can change the leader](an-add-of-many-files-changes-the-leader.md) |  |
| [etcd 3.6 has never run](etcd-3-6-has-never-run.md) |  |
| [A file's name outlived its rider's erasure](a-files-name-outlived-an-erasure.md) |  |
| [A takeover woke the whole queue](a-takeover-woke-the-whole-queue.md) |  |
| [A folder's name outlived its rider's erasure](a-folders-name-outlived-an-erasure.md) |  |
| [On one block, a dense table's Poisson fit drifted downhill](one-block-drifted-on-dense-tables.md) |  |
| [A backup beside an add restored a dataset without its files](a-backup-beside-an-add-lost-the-dataset.md) | upkeep-1a, upkeep-1b, upkeep-2 |
| [A backup of a bare mount point replaced the good one](a-backup-of-a-bare-folder-replaced-the-good-one.md) |  |
| [Old data under a bare mount point could replace the good backup](a-bare-mount-point-replaced-the-backup.md) | cluster 12 |
| [`anomalies` took a baseline in dollars beside cents](a-baseline-in-dollars-passed-beside-cents.md) |  |
| [A baseline without the dark mode crashes `anomalies`](a-baseline-without-the-dark-mode-crashes-anomalies.md) |  |
| [In the simulator, a borrowed file was called changed](a-borrowed-file-was-called-changed.md) |  |
| [Disks that were full for a moment, before the first version, failed a job as too large](a-briefly-full-disk-failed-a-job-as-too-large.md) |  |
| [A broken connection began an uploaded file anew](a-broken-connection-began-an-upload-anew.md) |  |
| [A busy card in the sample made estimates overshoot](a-busy-card-in-the-sample.md) |  |
| [An `on_status` that asked the cluster anything hung the export, and so did closing a Cluster under another thread](a-callback-hung-the-export.md) | clients-6 |
| [An add that was cancelled during its upload kept the upload on record](a-cancelled-add-kept-its-upload.md) |  |
| [A cancelled add's upload stayed for a minute, while an erasure was no longer pending](a-cancelled-upload-stayed-for-a-minute.md) |  |
| [A change that was confirmed just after a restore was undone](a-change-just-after-a-restore-was-undone.md) |  |
| [After an erasure, a file that had gained corrections was skipped](a-changed-file-was-skipped-after-an-erasure.md) |  |
| [A cleaned export was refused for lack of a filter's column](a-cleaned-export-was-refused.md) | erasures-8 |
| [After a local cluster was restored, an open client worked on the ledger that had been moved aside](a-client-wrote-to-a-local-ledger-that-was-moved-aside.md) |  |
| [A clone of a ledger host voted under the original's id](a-clone-of-a-ledger-host-voted-under-its-id.md) | operator-13 |
| [A closed date's rows were credited to its weekday's other dates](a-closed-dates-rows-were-its-weekdays.md) |  |
| [With `--modes`, a column of counts was passed over](a-column-of-counts-was-passed-over.md) |  |
| [A submission was refused as bad input while its own machine's nodes were starting](a-command-beside-its-machines-start-was-refused.md) |  |
| [A table beside its converted copy counted twice](a-converted-copy-counted-twice.md) | loader-7 |
| [A coordinator built on a record that had gone back within its epoch](a-coordinator-wrote-on-a-record-that-had-gone-back.md) |  |
| [A copy of a folder's only file counted as moved](a-copy-of-a-folders-only-file-counts-as-moved.md) |  |
| [A copy of a running local cluster joined the original](a-copy-of-a-local-cluster-joined-the-original.md) | operator-5a, operator-5b |
| [A correction of one tap at hh:mm:00 was refused](a-correction-on-the-minute-was-refused.md) |  |
| [A damaged Parquet footer lost rows, or aborted the process](a-damaged-footer-lost-rows-or-aborted.md) |  |
| [A damaged page header lost its rows in silence](a-damaged-page-header-lost-its-rows.md) |  |
| [A dark label hid real closures, and had questions refused](a-dark-label-hid-closures-and-refused-questions.md) |  |
| [A dataset ignored how cells were to be read](a-dataset-ignored-how-cells-were-to-be-read.md) |  |
| [A dataset outgrew its ledger value](a-dataset-outgrew-its-ledger-value.md) | scale-2a, scale-2b |
| [Using the name of a dataset with a damaged key again stalled the cluster](a-dataset-with-a-damaged-key-keeps-its-name.md) |  |
| [`anomalies` refused a day that the dataset had as an outage](a-datasets-dark-day-was-missing.md) |  |
| [A dataset's --dated-by became its fit's own word](a-datasets-dated-by-became-the-fits-own.md) |  |
| [A dataset's filter moved with a fit's days](a-datasets-filter-moved-with-a-fits-days.md) |  |
| [A dataset's fit compared options and not rows](a-datasets-fit-compared-options-and-not-rows.md) |  |
| [A dataset's fit said `loaded` on three machines while its tiles were on two](a-datasets-fit-was-loaded-on-two-copies.md) |  |
| [A dataset's long list can stop a ledger on thin links](a-datasets-long-list-stops-a-ledger-on-thin-links.md) |  |
| [A change waited for ever, and a late machine passed for a second restore](a-datasets-operator-was-misled.md) |  |
| [A dataset's outage is spread over all days in a fit by its column of dates](a-datasets-outage-is-spread-over-a-column-of-dates.md) |  |
| [A dating column that is no mode was half used](a-dating-column-that-is-no-mode-was-half-used.md) |  |
| [A day without dating cells left the period](a-day-without-dating-cells-left-the-period.md) |  |
| [One machine's dead data disk failed every new job](a-dead-data-disk-failed-every-job.md) |  |
| [One dead data folder blocked reading from the others](a-dead-data-folder-blocked-the-others.md) | storage-13 |
| [If nobody could call the leader's machine, a job took over a minute](a-deaf-leaders-neighbour-took-the-lease.md) | cluster 27 |
| [Two nodes of a machine that nobody could call passed the lease between them](a-deaf-machines-nodes-passed-the-lease-between-them.md) |  |
| [After a restore, each deleted dataset had a note that never ended](a-deleted-dataset-got-a-note-after-a-restore.md) |  |
| [An upload went on after its job was deleted](a-deleted-upload-went-on.md) |  |
| [A deposed leader overwrote a record after the ledger went back](a-deposed-leader-overwrote-a-record.md) |  |
| [A deposed leader's handlers never returned](a-deposed-leaders-handlers-never-returned.md) |  |
| [A disk that came after the nodes' start is missed only if a listing has led into it](a-disk-that-no-listing-reached-is-not-missed.md) |  |
| [`status JOB` from a distant client showed a false stall](a-distant-client-saw-a-false-stall.md) |  |
| [A distant client was told that a dataset with a lost file was sound](a-distant-client-was-told-guesses.md) |  |
| [A drain and an add of two shared folders waited for each other](a-drain-and-an-add-waited-for-each-other.md) |  |
| [A drain freed the last machine that had a queued job's shared folder](a-drain-freed-the-last-mount.md) |  |
| [A drain stalled a job that was loading, and waited for the save that it was meant to cure](a-drain-stalled-the-job-that-it-was-to-move.md) | storage-5, storage-10, operator-10 |
| [A drain waited for the whole queue](a-drain-waited-for-the-whole-queue.md) |  |
| [A drop and a period went by the first column of dates](a-drop-went-by-the-first-column-of-dates.md) | datasets-12, loader-5, loader-17 |
| [A dropped row no longer superseded its key](a-dropped-row-superseded-nothing.md) |  |
| [A failed `assign --cluster` left its job and the uploaded cards](a-failed-assign-left-its-cards.md) | restore-13 |
| [A machine whose share failed to mount can stall jobs that could go on](a-failed-share-can-stall-jobs.md) |  |
| [A long faint table overran `--time-limit` by minutes](a-faint-table-overran-its-time.md) |  |
| [On full links, a machine that lost its large packets showed after more than 5 s](a-fault-on-full-links-shows-late.md) | cluster 6 |
| [A block that came back from its copy forgot its unknown cells](a-fetched-block-forgot-its-unknown-cells.md) | core-1a, core-1b |
| [A file that is cut within a busy minute is refused](a-file-cut-within-a-busy-minute-is-refused.md) |  |
| [A file that was rewritten during the first read, with its time put back, gave a mixture](a-file-rewritten-during-the-first-read.md) |  |
| [A file that moves to the folder above takes back its corrections](a-file-that-moves-up-takes-back-its-corrections.md) |  |
| [A file that was sent again was skipped](a-file-that-was-sent-again-was-skipped.md) | datasets-7, review-6, record-1a, record-1b |
| [A file that was trimmed to its header held up late files](a-file-trimmed-to-its-header-held-up-adds.md) |  |
| [A file from which an erased rider was removed is refused as changed](a-file-without-its-erased-rider-is-refused.md) |  |
| [One file without seconds let a repeated day into a dataset](a-file-without-seconds-let-a-repeated-day-in.md) | datasets-3a, datasets-3b |
| [The filling of a dark station was reported as a component's fall](a-filled-station-was-taken-off-a-component.md) |  |
| [A last day that `--where` has emptied is not in an unnamed period](a-filter-can-empty-an-unnamed-end.md) |  |
| [A filter's hash of a rider outlives the rider's erasure](a-filters-hash-outlives-an-erasure.md) |  |
| [A finalizer deadlocked a node, and an add hung with no fault](a-finalizer-deadlocked-a-node.md) |  |
| [A fit converged two passes after a recovery, while its loss was rising](a-fit-converged-on-a-rising-loss-after-a-recovery.md) |  |
| [A fit could not repeat its dataset's list](a-fit-could-not-repeat-its-datasets-list.md) |  |
| [A fit refused the stored header](a-fit-refuses-the-stored-header.md) |  |
| [A `fit --cluster` that began while the ledger had no majority ignored `--stall-timeout`](a-fit-that-began-without-the-ledger-ignored-its-timeout.md) |  |
| [A fit went back to a version that was lost](a-fit-went-back-to-a-lost-version.md) | core-5 |
| [A fit's only dated mode tells the date](a-fits-only-dated-mode-tells-the-date.md) | erasures-9 |
| [A fit's own filter is lost on another dataset](a-fits-own-filter-is-lost-on-another-dataset.md) |  |
| [A forked child that exited deleted its parent's only copy of a fit, or hung](a-forked-child-deleted-its-parents-fit.md) | clients-5 |
| [A former ledger host kept the others from being safe to stop](a-former-ledger-host-blocked-drains.md) | upkeep-10 |
| [A frozen data disk silenced its node](a-frozen-disk-silenced-its-node.md) | storage-12 |
| [A full disk kept a new machine from starting, and a local cluster from deleting](a-full-disk-kept-machines-and-local-clusters-from-starting.md) |  |
| [One giant card took a fit over `--memory`](a-giant-slice-exceeds-the-memory.md) |  |
| [A slow leader's handover was shown as a loss](a-handover-shown-as-a-loss.md) |  |
| [A new share that hung was called empty](a-hanging-share-was-called-empty.md) |  |
| [An erasure was complete while the disk below a late mount had the rows](a-hidden-copy-outlived-an-erasure.md) | upkeep-6 |
| [A mount that a later one hid was left out of a fit](a-hidden-mount-was-left-out.md) |  |
| [A hub made the log links' prior flatten the other stations](a-hub-strengthened-the-prior.md) |  |
| [Every listing waited for a hung disk, and showed no stall](a-hung-listing-was-awaited-in-silence.md) |  |
| [`safe to stop` counted a ledger host whose etcd did not run](a-hung-member-counted-for-safe-to-stop.md) |  |
| [A read that hung below a relay was waited for twice](a-hung-read-was-waited-for-twice.md) |  |
| [Under a time limit, ranks were compared by how far their stand-ins had got](a-hurried-stand-in-chose-the-rank.md) |  |
| [A job failed as bad input while the machines that mount its folder were down](a-job-failed-while-its-folders-machines-were-down.md) |  |
| [With a dead name in the roster, a job that could never fit stalled](a-job-that-could-never-fit-stalled.md) |  |
| [A job that gave way to one with priority was called stalled](a-job-that-gave-way-was-called-stalled.md) |  |
| [A job failed as bad input when only its own share of the machines lacked a file](a-jobs-share-was-taken-for-all-machines.md) |  |
| [`--key` beside an outage of a station was refused](a-key-beside-an-outage-was-refused.md) |  |
| [A damaged key that was no longer text stopped every listing](a-key-that-was-no-text-stopped-every-listing.md) |  |
| [A key's time missed its correction, or met another row](a-keys-time-missed-its-corrections.md) | loader-3, loader-15 |
| [Kills for lack of memory failed a job that was not using the node](a-lack-of-memory-was-blamed-on-a-bystander.md) |  |
| [Under a log link, `transform` of a large, sparse sample could be 15% off](a-large-sparse-samples-weights-were-off.md) |  |
| [A large write to the ledger competed with its own copies](a-large-write-competed-with-its-own-copies.md) |  |
| [A late block ends a dense table's fit short](a-late-block-ends-a-dense-table-short.md) |  |
| [A late block made a creeping fit seem converged](a-late-block-made-a-creeping-fit-seem-converged.md) |  |
| [A data disk that was mounted after the start left the nodes unable to read or write](a-late-data-disk-left-the-nodes-unable-to-write.md) |  |
| [On a server that ignores `If-Match`, a delete that lands late can remove a later `result.json`](a-late-delete-on-a-server-without-conditions.md) | clients-1 |
| [A late file beat an archived correction](a-late-file-beat-an-archived-correction.md) |  |
| [A late file in a feed's second dated folder needs a word](a-late-file-in-the-second-folder-needs-a-word.md) |  |
| [A late marker missed times and dropped rows](a-late-marker-misses-times-and-dropped-rows.md) |  |
| [A machine whose shared mount came after its nodes' start stalled every job once it died](a-late-mount-was-not-known-once-its-machine-died.md) |  |
| [A request that landed late opened an export to object storage again](a-late-request-opened-an-export-again.md) |  |
| [One S3 request that landed late destroyed or mixed results, and the export ended with 0](a-late-s3-request-destroyed-results.md) | clients-1 |
| [A late trial gathered samples after its search had ended, and met an internal error](a-late-trial-gathered-samples-after-its-search.md) |  |
| [A late uploaded file is refused if a later one has corrected it](a-late-uploaded-file-needs-a-word.md) |  |
| [A refused add advised options that only the first add may give](a-later-add-advised-options-of-the-first.md) |  |
| [A later --dated-by made sound results fail](a-later-dated-by-failed-sound-results.md) |  |
| [A leader that outlived a restore of the ledger deleted restored files, and ran no job that had gone back](a-leader-outlived-a-ledger-that-went-back.md) | restore-4, operator-9, history-8 |
| [One ledger host that lost its large packets could stop the whole ledger](a-ledger-host-that-loses-large-packets-stops-the-ledger.md) |  |
| [A ledger host whose name resolved late never ran its member](a-ledger-host-whose-name-resolved-late-never-ran-its-member.md) | operator-11 |
| [The manual's replacement began with a drain, which a ledger host without nodes refuses](a-ledger-host-without-nodes-had-no-steps-for-its-replacement.md) |  |
| [A link is refused as a pipe if its disk is mounted during the listing](a-link-whose-disk-comes-in-a-listing-is-refused.md) |  |
| [A loaded job did not outlive two machines just after a save](a-loaded-job-did-not-outlive-two-machines.md) | cluster 23 |
| [A loaded job was not cut anew when no survivor could train two blocks](a-loaded-job-is-not-cut-anew.md) |  |
| [The backup of a local cluster was only a link to it](a-local-backup-was-only-a-link.md) |  |
| [A local cluster said `loaded` although it still needed the input](a-local-cluster-said-loaded-without-copies.md) |  |
| [A log link diverges where a slice has far more cells than the tensor has nonzeros](a-log-link-diverges-on-vast-slices.md) |  |
| [A log link does not come to rest where it equals the null model](a-log-link-does-not-rest-on-noise.md) |  |
| [Under a log link, `predictive_fit` was 0.1 to 0.4 too low on real trips](a-log-links-predictive-fit-was-far-too-low.md) |  |
| [Under a log link, the sample missed clusters that had no anchor](a-log-links-sample-misses-clusters.md) |  |
| [A log link's score took the training's time](a-log-links-score-took-the-trainings-time.md) |  |
| [A lone ledger host's check of its keys loaded all the values into etcd's memory](a-lone-hosts-check-of-keys-swelled-etcd.md) |  |
| [A lone ledger host with a wrong bit in a key said that the record did not exist](a-lone-ledger-host-has-no-checksum-of-keys.md) | cluster 29 |
| [Ledger hosts whose disks were not mounted founded a new ledger](a-lone-ledger-host-without-its-disk-founds-a-ledger.md) |  |
| [A station read `(withheld)` from the second week of its closure](a-long-closure-hid-the-stations-name.md) |  |
| [A job's long list stopped a ledger on thin links](a-long-list-stops-a-ledger-on-thin-links.md) |  |
| [A report compared no days where the hours were the longest mode](a-long-mode-of-hours-was-not-compared.md) |  |
| [A lost greeting hid which machine was cut off](a-lost-greeting-hid-a-cut.md) |  |
| [A heartbeat that a full queue dropped four times cost a healthy node](a-lost-heartbeat-backed-off.md) | cluster 20 |
| [A machine that was started on another cluster's data directory joined this one](a-machine-joined-on-another-clusters-directory.md) |  |
| [The files of a machine that has never joined are left out](a-machine-that-never-joined-is-not-waited-for.md) |  |
| [A machine that was set aside withheld its input](a-machine-that-was-set-aside-withheld-its-input.md) |  |
| [A manifest was ignored when a folder that it lists was fitted](a-manifest-above-the-folder-was-ignored.md) | loader-9 |
| [Nothing showed a ledger member that was out while the others served](a-member-that-was-out-went-unreported.md) |  |
| [A job stayed stalled for 40 s after a hung listing was mended](a-mended-listing-was-noticed-late.md) |  |
| [A night's last rows hid a missing day, and a baseline could be of another value](a-missing-day-behind-a-night.md) |  |
| [A missing mount was forgotten, or excused whatever it had been](a-missing-mount-was-excused-whatever-it-had-been.md) |  |
| [A column called `station` or `line` showed riders' addresses and numbers](a-modes-name-showed-riders-own-labels.md) | analyst-3 |
| [A stall of a moment let a later large job take the place of one that was running](a-moments-stall-reordered-the-queue.md) |  |
| [A mostly superseded file took back corrections when it was rewritten](a-mostly-superseded-file-took-back-corrections.md) |  |
| [Data that was moved after a crash needed the operator's word](a-move-after-a-crash-is-refused.md) |  |
| [Data that was moved off a full disk was refused](a-move-off-a-full-disk-was-refused.md) |  |
| [A move that e85b66e had seen stopped the first add after the upgrade](a-move-that-the-release-saw-stopped-the-next-add.md) |  |
| [A moved folder lost its corrections, and an unloaded week was fitted](a-moved-folder-lost-its-corrections.md) | cluster 3 |
| [With `--absent unknown`, a new label got a tenth of its level](a-new-labels-level-followed-its-cells.md) | answers-9 |
| [`changes` credits a new pattern's counts to the earlier components](a-new-pattern-is-credited-to-old-ones.md) |  |
| [A node that was away at a scrub kept its damaged copies for 12 more hours](a-node-that-was-away-missed-its-scrub.md) |  |
| [A node that was set aside stayed in a view, and a queued job hid the stall](a-node-that-was-set-aside-stayed-in-a-view.md) | history-4 |
| [A zero or a fraction in a rare spelling was another label](a-number-in-a-rare-spelling.md) | loader-16, loader-20 |
| [A NumPy number failed a job with an internal error](a-numpy-number-failed-a-job.md) |  |
| [A label that ten riders had once used stayed public through later warm starts](a-once-common-label-stayed-public.md) |  |
| [Under a log link, one pass took many times the `--time-limit`](a-pass-outlasts-the-time-limit.md) | fits-19 |
| [A pause was taken for slowness, and a starved leader for a quick one](a-pause-was-taken-for-slowness.md) |  |
| [A paused worker was left as slow, without a stall](a-paused-worker-was-left-without-a-stall.md) |  |
| [A process that was paused within a write held up a local cluster](a-paused-writer-holds-up-a-local-cluster.md) |  |
| [A `cluster resume` that lost nothing said that erasures were undone](a-plain-resume-reported-a-rollback.md) |  |
| [A plain `cluster resume` counted as consent to lost history](a-plain-resume-was-a-consent.md) |  |
| [After a power cut just after `cluster replace`, the hosts waited for the replaced one](a-power-cut-after-a-replacement-waited-for-the-old-host.md) | cluster 25 |
| [A power cut brought back the result that `erase` had replaced](a-power-cut-brought-back-an-erased-result.md) |  |
| [A job with priority waited for the jobs that stood still for it](a-priority-job-waited-for-those-it-stopped.md) | core-4 |
| [A file that was moved to `processed/` took back its corrections](a-processed-file-took-back-its-corrections.md) |  |
| [With `https_proxy` set, the ledger never served](a-proxy-setting-stopped-the-ledger.md) |  |
| [A purged archive holds up files whose names do not sort by time](a-purged-archive-holds-up-unordered-names.md) |  |
| [With all nodes down, a queued job was not shown as `stalled`](a-queued-job-without-nodes-was-not-stalled.md) |  |
| [A working week's quiet Monday was taken for late rows](a-quiet-monday-was-taken-for-late-rows.md) |  |
| [Of several ranks without a figure, the one that fitted outliers was kept](a-rank-that-fitted-outliers-was-kept.md) |  |
| [A rank without a predictive fit paid its whole error, and one that was never measured counted as 0](a-rank-without-a-figure-paid-its-whole-error.md) |  |
| [A warm start put a rare new label on other cards](a-rare-new-label-lands-on-other-cards.md) |  |
| [A rarely observed row stays near its warm start's level](a-rarely-observed-row-stays-low.md) |  |
| [An add failed as "deleted or changed" when neither was so](a-read-error-failed-an-add-as-deleted.md) | review-17, record-3 |
| [A refusal named the node's copy of an uploaded file](a-refusal-named-the-nodes-copy-of-an-upload.md) |  |
| [A refusal for size could say that 2.1 GB does not fit in 2.1 GB](a-refusal-said-that-x-does-not-fit-in-x.md) |  |
| [A release's adds recorded too little for two checks](a-releases-adds-recorded-too-little.md) |  |
| [A release's dataset kept that release's readers](a-releases-dataset-kept-its-readers.md) |  |
| [A release's digest took another rider, by chance](a-releases-digest-took-another-rider-by-chance.md) |  |
| [A hung share that is mounted anew keeps a job stalled for minutes](a-remount-is-noticed-late.md) |  |
| [A dataset's repair stood still while its machines vanished](a-repair-stood-still-while-machines-vanished.md) |  |
| [A replaced ledger host took its old member id, never served, and blocked every later replacement](a-replaced-host-took-its-old-id.md) |  |
| [`report --out` to a prefix in object storage hung for ten minutes, and blamed the server](a-report-to-a-prefix-hung.md) |  |
| [One row from a reset clock hid a week's dates](a-reset-clock-hid-a-weeks-dates.md) |  |
| [A key in another spelling counted twice in a dataset](a-respelled-key-counted-twice-in-a-dataset.md) | datasets-8 |
| [A restarted job was held to all of its earlier epochs](a-restart-kept-its-fruitless-epochs.md) |  |
| [A restarted fit kept the old version's outages](a-restarted-fit-kept-the-old-versions-outages.md) |  |
| [A ledger stopped with two of three hosts up, if one was lost just after a restart](a-restarted-ledger-host-missed-the-others-serving.md) |  |
| [A restore brought back riders who were erased after the backup](a-restore-brings-back-erased-riders.md) | cluster 24 |
| [After a restore, clients with an earlier cluster file never learned of a replaced host](a-restore-forgot-replaced-ledger-hosts.md) |  |
| [A result handed on an outage that had ended](a-result-hands-on-what-no-longer-holds.md) | erasures-5, erasures-8 |
| [A result in S3 failed under threads, and as an unnamed object](a-result-in-s3-failed-under-threads.md) | clients-18 |
| [A `resume` in the middle of an upgrade of etcd left the ledger on one disk](a-resume-during-an-etcd-upgrade-left-one-member.md) |  |
| [With a ridge, a log link on sparse data "converged" at several times a constant model's objective](a-ridge-collapsed-a-sparse-log-link.md) |  |
| [A right fit of steep patterns with a billion counts ended as `stopped`](a-right-fit-of-steep-patterns-ends-stopped.md) | losses-6 |
| [A rolling restart failed an upload](a-rolling-restart-failed-an-upload.md) | storage-8 |
| [A round id as R writes it was refused in a sorted file](a-round-id-from-r-was-refused.md) |  |
| [The sampled fit of skewed counts was noise, and `verify` passed it](a-sampled-fit-of-skewed-counts-was-noise.md) | losses-2a, losses-2b, losses-2c |
| [A save waited for one slow disk of the other zone](a-save-waited-for-one-disk-of-the-other-zone.md) |  |
| [Damage that a scrub found during a repair waited for the next audit](a-scrubs-finding-waited-for-the-audit.md) |  |
| [A second spelling of a key or a card passed behind the first rows](a-second-spelling-behind-the-first-rows.md) | loader-4, loader-8 |
| [A pandas Series was refused as a later week's input](a-series-was-refused-as-later-input.md) |  |
| [A short `--time-limit` gives a far worse fit under `poisson-log`](a-short-limit-halves-a-log-links-fit.md) | fits-20 |
| [Ctrl-C did not end a read of Iceberg from a silent server](a-signal-did-not-end-an-iceberg-read.md) |  |
| [A silent leader took 5.4 s to show in `status JOB` and `jobs`](a-silent-leader-showed-late-to-status.md) |  |
| [A silent node held up each new job](a-silent-node-held-up-each-new-job.md) | cluster 22 |
| [A simulated slowdown went on for 100 s after its end](a-simulated-slowdown-outlasted-its-end.md) |  |
| [With two zones, a slow save named healthy machines](a-slow-keeper-was-not-named.md) |  |
| [An overdue version blamed "a disk or a link", and named no machine](a-slow-save-named-no-machine.md) |  |
| [A small new station redrew patterns at a generous rank](a-small-new-station-redrew-patterns.md) |  |
| [`huber:0.25` fills in thinned counts at 0.3 of their level](a-small-threshold-fills-in-too-low.md) |  |
| [A small warm-started job never said `loaded`](a-small-warm-job-never-said-loaded.md) | history-11 |
| [A spare component was listed as collapsed in steady weeks](a-spare-component-collapsed-in-steady-weeks.md) |  |
| [A native library that was built from older sources was loaded](a-stale-native-library-was-loaded.md) |  |
| [A stall outlasted the return of a disk by one save](a-stall-outlasted-the-return-of-a-disk.md) |  |
| [The wait of a stalled job counted against `--time-limit`](a-stall-used-up-the-time-limit.md) |  |
| [A stalled job kept its blocks in memory that was promised to others](a-stalled-jobs-blocks-were-not-counted.md) |  |
| [A station that was out from the first train was called vanished](a-station-out-from-the-first-train-vanished.md) |  |
| [Continuing a stopped fit skipped the search, and converged 5% short](a-stopped-fit-was-continued-without-a-search.md) | losses-4 |
| [A fold that the time limit cut short was averaged into `predictive_fit`](a-stopped-fold-spoiled-the-predictive-fit.md) |  |
| [A stripped copy forgets a station that was wholly dark](a-stripped-copy-forgets-a-dark-station.md) |  |
| [A stripped copy lost a filter such as `fare!=staff`](a-stripped-copy-lost-a-public-filter.md) |  |
| [A subfolder of corrections stopped every add](a-subfolder-of-corrections-stopped-every-add.md) |  |
| [A sum left out the machines that a new leader had not yet heard of](a-sum-trusted-a-new-leaders-list-of-nodes.md) |  |
| [`anomalies --cluster` waits silently and without end behind stalled jobs](a-sum-waited-behind-stalled-jobs.md) |  |
| [A superseded coordinator could fix an old version's files](a-superseded-coordinator-fixed-an-old-version.md) |  |
| [One lost machine stalled a loaded fit for good](a-survivor-needed-room-to-build-all-its-blocks.md) |  |
| [A `fit` that was suspended took its own sleep for a stall, and an export gave up on the ledger after 30 s](a-suspended-client-threw-its-fit-away.md) |  |
| [A warm start of a table by week renumbered its patterns](a-table-by-week-renumbered-its-patterns.md) |  |
| [A timetable in parts that were cut by size was refused as copies](a-timetable-cut-by-size-was-refused.md) |  |
| [A tiny dark label of an omitted mode emptied the weights of `track`](a-tiny-dark-label-emptied-tracks-weights.md) |  |
| [A trace had a node's spans twice](a-trace-had-spans-twice.md) |  |
| [A trimmed file was forgotten if its add brought nothing new](a-trimmed-file-was-forgotten.md) |  |
| [A waiting job held up every stop](a-waiting-job-held-up-every-stop.md) |  |
| [After an upgrade, a job that had not been listed took other files than its release would](a-waiting-job-took-other-files-after-an-upgrade.md) |  |
| [A warm-started job could not be exported over a slow link](a-warm-export-failed-on-a-slow-link.md) |  |
| [A warm export said that no component had changed, because two nodes were down](a-warm-export-said-that-nothing-changed.md) | history-6, clients-14, analyst-18 |
| [A warm start crashed after a station was erased](a-warm-start-crashed-after-an-erasure.md) | erasures-1 |
| [Without a search, a warm start kept components that were one](a-warm-start-kept-components-that-were-one.md) |  |
| [A warm start lost `--day-starts`](a-warm-start-lost-day-starts.md) |  |
| [A warm start on new weeks converged at the null model](a-warm-start-on-new-weeks-made-all-components-one.md) | losses-1a, losses-1b |
| [A warm start put most of a new fare on cards that never use it](a-warm-start-put-a-new-fare-on-other-cards.md) | pages-8 |
| [A warm start gave a pattern that was still there another component's number](a-warm-start-renumbered-patterns.md) | analyst-12, fits-8 |
| [A wholly superseded file can take back corrections when it is rewritten](a-wholly-superseded-file-can-take-back-corrections.md) |  |
| [A wild model's score held up the fit for half a minute](a-wild-models-score-held-up-the-fit.md) |  |
| [A wiped machine was `up` before its copies were back, so replacing the next one lost jobs](a-wiped-machine-was-up-before-its-copies-were-back.md) |  |
| [A row that `strip` withheld read as a change](a-withheld-row-read-as-a-change.md) |  |
| [One wrong bit in one member's database gave wrong answers, and then split the ledger](a-wrong-bit-in-one-database-split-the-ledger.md) |  |
| [Clients and nodes logged "Fatal error on SSL protocol"](abandoned-ledger-connections-logged-fatal-errors.md) |  |
| [The advice on dates and times in two columns failed on a dataset](advice-on-two-columns-failed-on-a-dataset.md) |  |
| [Under `--where`, the advice for a missing date closed the whole week](advice-under-a-filter-closed-the-whole-week.md) |  |
| [Patterns that are alike showed a change in the same input](alike-patterns-show-a-change-in-the-same-input.md) |  |
| [After `forget` all nodes were `up` while files lacked their copies, and going by that lost a finished job](all-were-up-after-forget-while-copies-were-wanting.md) |  |
| [Every node was up while a replaced machine's disk was empty](all-were-up-beside-an-empty-disk.md) | upkeep-7 |
| [The report of a fit of amounts listed chance as changes](amounts-changed-by-chance.md) |  |
| [A write whose caller had given up passed for a durable copy](an-abandoned-write-passed-for-a-copy.md) |  |
| [An accepted fit failed if its dataset was deleted next](an-accepted-fit-lost-its-dataset.md) | record-4 |
| [After a move, an add deposed one leader after another](an-add-after-a-move-deposed-leaders.md) | review-4 |
| [With --allow-overlap, an add counted a file and its compressed copy](an-add-counted-a-compressed-copy.md) |  |
| [An add took a file that may have merged `07` into `7`](an-add-merged-07-into-7.md) |  |
| [An add of keys of 512 bytes or more exceeds `--memory`](an-add-of-very-long-keys-exceeds-the-memory.md) |  |
| [An add refuses cash taps that share no row with the stored ones](an-add-refuses-disjoint-cash-taps.md) |  |
| [An add skipped files of one row](an-add-skipped-files-of-one-row.md) | datasets-17 |
| [An add took a misspelled filter](an-add-took-a-misspelled-filter.md) | datasets-4a, datasets-4b |
| [An add was confirmed within one zone while another was up](an-add-was-confirmed-within-one-zone.md) | upkeep-3 |
| [An add's filter made dates count as missing](an-adds-filter-made-dates-missing.md) |  |
| [An add's second epoch forgot its plan](an-adds-second-epoch-forgot-its-plan.md) | review-2, review-10 |
| [A file that was moved to `archive/` outranked its corrections](an-archived-file-outranked-its-corrections.md) |  |
| [`expected --per-week` divided by the wrong number of days](an-average-week-had-the-wrong-days.md) |  |
| [An earlier copy of the data passed for the recorded disk](an-earlier-copy-passed-for-the-recorded-disk.md) | cluster 10 |
| [An earlier version was committed again on one copy](an-earlier-version-was-committed-on-one-copy.md) |  |
| [`resume --lose-history` did nothing before a node had noticed the loss](an-early-consent-to-lost-history-is-dropped.md) |  |
| [An etcd that confirms a write before it is on disk was accepted](an-early-etcd-confirmed-writes-too-soon.md) | restore-8 |
| [A replacement that once started too early stayed refused](an-early-replacement-stayed-refused.md) | upkeep-8 |
| [Rows that lack a filter's own column are not counted as incomplete](an-empty-cell-of-a-filter-is-not-incomplete.md) |  |
| [A Delta table's partition was fitted with its superseded rows, because one empty page was taken for an empty prefix](an-empty-page-ended-a-listing.md) | clients-13 |
| [Under a log link, `transform` gave an empty sample extreme weights](an-empty-sample-got-extreme-weights.md) |  |
| [A card that a filter named stayed in the ledger's log after its erasure](an-erased-card-stays-in-the-ledgers-log.md) |  |
| [An erasure ended while a stopped machine had the rows](an-erasure-ended-while-a-stopped-machine-had-the-rows.md) |  |
| [A large erasure failed on full disks](an-erasure-needs-room.md) |  |
| [After a restore, an erasure overlooked files that the ledger did not know](an-erasure-overlooked-files-without-a-record.md) |  |
| [An erasure took other riders, and missed listed ones](an-erasure-took-others-and-missed-listed-riders.md) | review-5, datasets-2a, datasets-2b, review-3, review-16 |
| [`erase` undid another erasure, or a confirmed `--overwrite`](an-erasure-undid-another-writer.md) | connectors-13a, connectors-13b, connectors-13c |
| [After `--nodes` was lowered, an erasure stayed pending](an-erasure-waited-for-a-removed-node.md) | upkeep-9a, upkeep-9b |
| [An erasure was complete while an earlier add's uploads had the rider](an-erasure-was-complete-beside-an-upload.md) |  |
| [A dead disk or an unreadable folder listed as "no files"](an-error-of-the-disk-listed-as-no-files.md) | storage-1, restore-5, input-16 |
| [A split in which no side had half of the nodes changed leaders for ever](an-even-split-changed-leaders-for-ever.md) |  |
| [One day's counts by station failed with an `OverflowError`](an-exact-null-model-overflowed.md) |  |
| [A host with a wrong bit in its database passed it to all, if the ledger resumed from it](an-heir-passes-a-wrong-bit-to-all.md) |  |
| [An id with marks erased nobody](an-id-with-marks-erases-nobody.md) |  |
| [An idle dating column cost rows](an-idle-dating-column-cost-rows.md) |  |
| [An early interrupt left a job with neither its id nor advice, and a closed terminal gave status 1](an-interrupt-left-a-job-unnamed.md) | clients-23 |
| [An interrupted command named a job that was never made](an-interrupt-named-a-job-that-was-never-made.md) |  |
| [After an interrupted `erase`, a second said "holds none of them"](an-interrupted-erasure-left-the-rider.md) | connectors-2a, connectors-2b, connectors-16, answers-12 |
| [An interrupted export to S3 left the cards' rows in open uploads](an-interrupted-s3-export-left-cards.md) | clients-7 |
| [A refusal that quoted a name which is not UTF-8 wedged the job](an-odd-file-name-wedged-the-coordinator.md) | design-4 |
| [A disk from before a restore won a plain `resume`, and the jobs since the restore were lost](an-old-disk-won-a-plain-resume.md) |  |
| [An earlier release's result counted a closed date with rows as a day](an-old-result-counts-a-closed-date-with-rows.md) |  |
| [In an earlier release's result, a dark station hid a whole weekday](an-old-results-dark-station-hid-a-weekday.md) |  |
| [An open result answered from its replacement, and a command with another job's result](an-open-result-answered-from-its-replacement.md) | clients-2, clients-19, clients-22 |
| [An outage of the ledger in the middle of a submission ignored `--stall-timeout`](an-outage-during-a-submission-ignored-the-timeout.md) |  |
| [A station's outage of four days hid its component's fall](an-outage-hid-a-components-fall.md) |  |
| [An export that ended during an outage left its rows in open uploads](an-outage-left-an-exports-uploads-open.md) |  |
| [An outage read as another unit](an-outage-read-as-another-unit.md) |  |
| [A declared outage was reported as lost ridership, an anomaly or drift](an-outage-was-reported-as-a-change.md) | reports-1, reports-2, answers-6, answers-7a, answers-7b, answers-7c, answers-7d |
| [An outage of some hours was spread over the service day](an-outage-was-spread-over-the-service-day.md) |  |
| [A silent machine's own disk passed for the folder that the others mount from a server](an-own-disk-passed-for-the-servers-folder.md) |  |
| [After a fit of its file, a tensor in memory was read one index off](an-sptensor-was-one-index-off.md) | connectors-3 |
| [An unload after `--lose-history` barred a later, whole version](an-unload-barred-a-later-version.md) |  |
| [A mistyped date in `dataset unload` took a sound week for good](an-unload-took-a-sound-week.md) |  |
| [An unloaded week stayed refused when its rows were back](an-unloaded-week-stayed-refused.md) | datasets-9a, datasets-9b, review-12, model 40 |
| [A disk that was not mounted passed for a machine without input](an-unmounted-disk-passed-for-no-input.md) |  |
| [A file that was unpacked as it moved took back its corrections](an-unpacked-file-took-back-its-corrections.md) |  |
| [A file that was compressed and unpacked again was not recognized](an-unpacked-file-was-not-recognized.md) |  |
| [An unused column made a fit take 3 ms a row](an-unused-column-stalled-a-fit.md) |  |
| [`anomalies --since` filtered by another column than `fit` did](anomalies-filtered-by-another-column.md) | analyst-11 |
| [anomalies held filtered rows against all](anomalies-held-filtered-rows-against-all.md) |  |
| [`anomalies` ignored `--earlier` and asked for it again](anomalies-ignored-earlier.md) |  |
| [`anomalies` listed a hundred cells that had not changed](anomalies-listed-the-models-own-errors.md) | analyst-13 |
| [`anomalies` said "no anomalies" when a station was shut at the same hours of every working day](anomalies-missed-a-daily-closure.md) |  |
| [Against one earlier week, `anomalies` missed outages on the day of that week's holiday](anomalies-misses-outages-after-a-holiday.md) |  |
| [`anomalies` listed an ordinary week against eight, and a table's own week](anomalies-of-ordinary-weeks.md) |  |
| [`anomalies` did not judge a weekday that a filter had emptied](anomalies-passed-over-an-emptied-weekday.md) |  |
| [`anomalies` judged partial days, passed over missing ones, and listed every new date](anomalies-passed-over-missing-days.md) | analyst-2, analyst-9, analyst-16, analyst-17, analyst-5 |
| [`anomalies` refused a station's outage if the result had no stations](anomalies-refused-an-outage-of-another-column.md) |  |
| [`anomalies` takes each cent for an event](anomalies-takes-cents-for-counts.md) |  |
| [`anomalies` took filters that it could not try for alike](anomalies-took-unknown-filters-for-alike.md) |  |
| [`anomalies` took days of issue for the rows' days, whatever `--dated-by` said](anomalies-went-by-days-of-issue.md) |  |
| [Another feed's deleted files held up every add](another-feeds-deleted-files-held-up-adds.md) |  |
| [Another name for a local folder fitted one machine's part](another-name-for-a-local-folder-fitted-one-part.md) |  |
| [`assign` dropped a card's patterns beside a giant station](assign-dropped-patterns-beside-a-giant-station.md) |  |
| [`assign` without input gave the rows of a `beta` fit as counts](assign-gave-a-beta-fits-rows-as-counts.md) |  |
| [`assign` without input gave shrunken sums and odds as counts](assign-gave-counts-that-were-none.md) |  |
| [`assign` lost counts, was biased by a long fixed mode, and depended on the number of nodes](assign-lost-and-moved-counts.md) | restore-15, history-12 |
| [Restored backups of running hosts split the ledger](backups-of-running-hosts-split-the-ledger.md) | restore-1 |
| [Under a beta above 1, a sparse fit fell apart beside heavy slices](beta-above-one-did-not-rest-beside-heavy-slices.md) | losses-2b |
| [`beta:1.5` beside a giant card converged 23% short](beta-beside-a-giant-card-converged-short.md) | losses-3 |
| [`beta` drifted down on very sparse noise](beta-drifts-down-on-sparse-noise.md) |  |
| [`beta` did not converge on eight large, very sparse modes](beta-on-many-sparse-modes.md) | fits-5 |
| [Brackets in a folder's name were taken for a wildcard](brackets-in-a-folders-name-were-a-wildcard.md) | input-13 |
| [`anomalies` goes by days of issue if most cards are used on that day](cards-issued-on-the-day-set-the-clock.md) |  |
| [A dataset's fit on some of the nodes silenced the leader](choosing-readers-silenced-the-leader.md) | scale-3 |
| [Distinct taps of one minute were refused as repeats](close-taps-were-refused-as-repeats.md) |  |
| [Closed and absent dates counted as observed](closed-and-absent-dates-counted-as-observed.md) | answers-3, answers-8a, answers-8b, answers-11 |
| [`anomalies` passed four kinds of closure in silence](closures-that-anomalies-passed-in-silence.md) |  |
| [`cluster down` from outside a cluster's container killed other processes](cluster-down-killed-strangers.md) |  |
| [Commands replaced a user's files, opened a private folder, or kept the dates that were to be left out](commands-replaced-files-that-they-had-not-written.md) | clients-21, restore-11, storage-16 |
| [Equal copies were taken for a shared folder, so an absent machine's files were left out](copies-were-taken-for-a-shared-folder.md) |  |
| [A few corrections made an add rewrite all of a giant card's files](corrections-rewrote-a-giant-card.md) |  |
| [`--unknown` filled a quiet dark hour with 36 times its taps](dark-hours-were-overfilled.md) | answers-5 |
| [Rows inside a declared outage were counted twice](dark-rows-counted-twice.md) |  |
| [The dashboard showed the inputs' paths, and said "Recovered" too soon](dashboard-showed-paths.md) | pages-7 |
| [A comment in a list of dates, and a Timestamp for `since`, were refused](dates-as-people-give-them-were-refused.md) |  |
| [`delete` left column names in the ledger, and file names if it was interrupted or raced the listing](delete-left-names-in-the-ledger.md) | restore-14 |
| [Deleted files of dropped days held up every add](deleted-files-held-up-every-add.md) |  |
| [One rider's stop was shown if the longest mode was `destination`](destinations-are-counted-as-riders.md) |  |
| [Nearly full disks refused a job, and small disks accepted one that could never end](disks-were-judged-by-what-was-free.md) | storage-18, storage-6 |
| [Machines waited for disks that could hold none of their data](disks-were-missed-that-held-nothing.md) |  |
| [Late rows were refused though their cards told them apart](distinct-late-rows-were-refused.md) |  |
| [`link/../name` was read as another file than the one that every other program opens](dotdot-after-a-link-read-another-file.md) | clients-20 |
| [Double taps switched off the check for repeats](double-taps-let-repeats-in.md) |  |
| [`cluster down` left the nodes running after a backup was copied into their folder](down-left-nodes-whose-locks-were-overwritten.md) |  |
| [Each comparison judged for itself whether two periods were read alike](each-comparison-judged-readings-itself.md) |  |
| [Each try on full disks restarted the clock of `--stall-timeout`](each-try-restarted-the-stall-timeout.md) | history-7 |
| [A client or machine of an earlier release rewrote newer jobs without their newer fields](earlier-release-rewrote-jobs.md) | operator-7, operator-12 |
| [Dates of eight digits gave no period](eight-digit-dates-give-no-period.md) |  |
| [A date that `--where` had emptied did not count as a day](emptied-dates-did-not-count.md) |  |
| [Emptied disks still counted as failed, and a stalled add blocked a drop](emptied-disks-still-counted-as-failed.md) |  |
| [Ended jobs swamped the ledger](ended-jobs-swamped-the-ledger.md) | design-3 |
| [Machines with one host name were taken for one disk](equal-host-names-were-taken-for-one-disk.md) | storage-9a, storage-9b, operator-6a |
| [`erase` kept a rider's label, and lost the first selves](erase-kept-a-label-and-lost-the-first-selves.md) |  |
| [Erasing missed cards in outages, and with grouped digits](erase-missed-cards-in-outages-and-with-grouped-digits.md) |  |
| [Erased and dropped labels stayed in lists, jobs and logs](erased-labels-stayed-in-lists-jobs-and-logs.md) | datasets-10, datasets-18, datasets-19, review-11, review-14, record-2a, record-2b, record-5, cluster 13, cluster 31 |
| [After many erasures, an add deposed one leader after another](erasures-swelled-every-request.md) | scale-1 |
| [The manual let an operator go from an early etcd 3.5 to 3.6](etcd-3-6-needs-a-late-3-5.md) | cluster 26 |
| [A host whose `etcd/` was a mount point never joined the ledger anew](etcd-on-its-own-disk-never-joined-anew.md) |  |
| [etcd stayed paused while its `node` was paused too](etcd-stayed-paused-with-its-host.md) |  |
| [Beyond `poisson`, a faint table's pass ignored the time limit](faint-steps-finish-their-pass.md) |  |
| [A fit said "converged" far short on a faint table with a ridge or under `gamma`, and beside a giant slice](faint-tables-beyond-poisson.md) | fits-12 |
| [Default `poisson` said "converged" at the null model on a dense table of large counts](faint-tables-converged-at-the-null-model.md) | fits-12, fits-18a |
| [On a faint table, `predictive_fit` was far too low and `assign` gave nearly even rows](faint-tables-predict-and-assign-wrongly.md) | fits-12 |
| [The report and the dashboard misled or left things out](faults-of-the-pages.md) |  |
| [A component that three cards made was not marked](few-cards-unwarned.md) | pages-2 |
| [A restart with fewer nodes hid every copy of some files](fewer-nodes-hid-every-copy.md) | operator-8, storage-14 |
| [After the ledger went back, nothing could remove the files of the jobs that it had lost](files-of-jobs-that-the-ledger-lost-stayed-for-good.md) | restore-12 |
| [A period or a filter switched off the check for repeats](filters-hid-repeats.md) | loader-1, loader-2 |
| [A question's leader connected to every holder of its files](a-question-connected-to-every-holder.md) |  |
| [Finding the homes of a dataset's files silenced the leader of a large cluster](finding-homes-silenced-the-leader.md) |  |
| [A ledger of five hosts did not start with all five up](five-hosts-never-started.md) | upkeep-5 |
| [`forget` of a machine that held input let later jobs fit the rest](forget-dropped-input-unnoticed.md) |  |
| [`cluster forget` left an erasure pending on nothing](forget-left-an-erasure-pending.md) | review-9 |
| [`cluster forget` succeeded and was undone](forget-was-undone.md) | design-5 |
| [Freed memory was kept until a job spilled](freed-memory-was-kept-until-a-job-spilled.md) |  |
| [Full disks stalled a job for good, though other machines had room](full-disks-stalled-a-job-beside-empty-ones.md) | history-5, storage-7 |
| [With full ledger disks, `status` blamed the data and advised `--lose-history`](full-ledger-disks-were-not-named.md) |  |
| [`gamma` said `converged` too early beside late blocks](gamma-converges-short-beside-late-blocks.md) |  |
| [`gaussian` ended about 1% below 56597c8 on some `neighbourhoods` tensors](gaussian-ended-below-the-release-before.md) |  |
| [`gaussian` converged 2% short, with a weak pattern missing](gaussian-search-missed-a-weak-district.md) | fits-18b |
| [After `restart`, `status` and `result.json` reported the versions that had been given up](given-up-versions-were-reported.md) | history-10, storage-15 |
| [A signal during `--overwrite` left the replaced result hidden, and half of it came back later](half-of-a-replaced-result-came-back.md) | clients-15 |
| [`predictive_fit` was too low at a low rank, and on sparse tensors of full boxes](held-cells-were-a-fibre-or-a-zero.md) |  |
| [Hosts that were replaced "one at a time", as the manual said, lost converged jobs](hosts-replaced-in-turn-lost-jobs.md) |  |
| [`huber` failed if all of one weekday was unknown](huber-diverged-on-a-dark-weekday.md) | answers-13 |
| [`huber` with a small threshold drifted where cells are unknown](huber-drifts-with-unknown-cells.md) | losses-5 |
| [`huber` failed when time ran out in its search](huber-failed-when-its-search-was-stopped.md) |  |
| [`huber` filled in sparse counts too low](huber-filled-in-counts-too-low.md) |  |
| [`huber` said "converged" at the null model where values were far above its threshold](huber-stood-still-on-large-values.md) | fits-2 |
| [Huber's threshold fell without a late block](hubers-threshold-fell-without-a-late-block.md) |  |
| [Hubs in two modes hid patterns](hubs-in-two-modes.md) |  |
| [Ids reached a report and a stripped result](ids-in-reports.md) | pages-5, analyst-3, analyst-8, analyst-19 |
| [Ids that had been through floating point were merged or split](ids-rounded-by-floating-point.md) | input-4 |
| [Incomplete rows are spread evenly over filters and days, and count after their repair](incomplete-rows-are-spread-too-evenly.md) |  |
| [A warm start, `assign` and `anomalies` dropped options that they were to inherit](inherited-options-dropped.md) | input-6, analyst-4, analyst-7, analyst-15 |
| [`inspect` listed the dates of a dense personal column](inspect-listed-personal-dates.md) |  |
| [Keys in a read-only Secret volume were refused, with advice that could not work](keys-in-a-secret-volume-were-refused.md) |  |
| [Keys that were limited to a prefix could not write a result there](keys-limited-to-a-prefix-could-not-write.md) |  |
| [Keys without the right to delete passed the check of `--out s3://`, and failed only after the fit](keys-that-could-not-delete-failed-after-the-fit.md) |  |
| [`to_ktensor` shifted the indices of a FROSTT file in which one was unused](ktensor-shifts-indices.md) |  |
| [`bernoulli-logit` undercosted large odds in training](large-log-odds-were-undercosted.md) |  |
| [A link that lost only large packets held a job for minutes, with no stall shown](large-replies-were-lost-with-no-stall.md) |  |
| [A loaded job failed because the holders of a block were late](late-holders-failed-a-loaded-job.md) | storage-17 |
| [Late rows before a period of five days counted as a whole day](late-rows-before-five-days-were-a-day.md) |  |
| [Late rows hid repeats in crowded minutes](late-rows-hid-repeats-in-crowded-minutes.md) |  |
| [In a dataset without cards, late rows were taken for repeats](late-rows-without-cards-were-taken-for-repeats.md) |  |
| [A dataset misread or refused files that were written otherwise than its first](later-adds-were-misread.md) | model 40 |
| [Later commands dropped dark rows in silence](later-commands-dropped-dark-rows-in-silence.md) |  |
| [Later input was refused without words that work](later-input-was-refused-without-words-that-work.md) |  |
| [Machines that joined after a listing were taken to have its files, so their real holders could go](later-machines-were-taken-to-have-the-input.md) |  |
| [Questions to a result were answered in another sense than it was fitted in](later-questions-misread-a-result.md) |  |
| [Least squares came to rest while each round still halved its error](least-squares-rested-while-closing-in.md) |  |
| [Ledger hosts kept each other's identities after swapping addresses, and one with a new name never joined](ledger-hosts-with-new-names-or-addresses.md) |  |
| [Values and ridges inside their documented range failed the job](legal-magnitudes-failed.md) | fits-5 |
| [`fit` ignored a `--leave-out` list that came from a pipe or a generator](list-from-a-pipe-ignored.md) | input-9 |
| [A `--leave-out` list in another case matched only in part, and `inspect` accepted one that matched nothing](list-matched-in-part.md) | input-25, input-15 |
| [Labels on a list to leave out stayed in the fit](listed-labels-stayed-in-the-fit.md) |  |
| [Under `--exact-labels`, no list matched a padded cell](lists-missed-padded-cells.md) |  |
| [Lists of outages and labels were misread](lists-were-misread.md) | loader-6 |
| [Logs under bare mount points won a plain `resume`, and jobs were lost](logs-under-bare-mount-points-won-a-plain-resume.md) |  |
| [The memory for a long list of outages by card was not estimated](long-lists-of-outages-were-not-estimated.md) |  |
| [With `lost+found` in `nodes/`, SIGTERM handed nothing over](lost-and-found-stopped-the-handing-over.md) |  |
| [A job of 5,000 uploaded files seemed stuck in the queue](many-uploads-seemed-stuck.md) |  |
| [Long keys exceeded `--memory`](memory-is-still-exceeded.md) | loader-10c, review-7 |
| [The metrics said `up 0` when a job was deleted during a scrape](metrics-down-after-delete.md) |  |
| [One file of midnights turned every file's hours into dates](midnights-turned-hours-into-dates.md) |  |
| [`--missing -1` did nothing to Parquet integers](missing-ignored-in-typed-columns.md) | restore-9 |
| [A report gave the model's sums as the input's counts, and one component two counts](model-sums-were-worded-as-counts.md) | pages-4, pages-6, analyst-5 |
| [A name in object storage could mean two things, and the wrong objects were fitted](names-in-object-storage-were-read-two-ways.md) |  |
| [Coordinates with narrow indices were fitted and could never be exported](narrow-indices-lost-the-fit.md) | clients-11 |
| [Under `bernoulli-odds`, `predict_smoothed` predicted badly on a sparse tensor with near-certain boxes](near-certain-odds-spoil-the-smoothing.md) |  |
| [`negative-binomial` ended up to 19% short on large counts, or diverged](negative-binomial-fell-short-on-large-counts.md) | fits-4, fits-5 |
| [`negative-binomial` reported a wrong loss on large counts](negative-binomial-loss-cancelled.md) | clients-17 |
| [`negative-binomial` ran away at a high rank](negative-binomial-ran-away-at-a-high-rank.md) |  |
| [New cards without habits count as growth of the old patterns](new-cards-without-habits-count-as-growth.md) |  |
| [`assign` and `anomalies` added up a new column of prices](new-column-of-prices-added-up.md) |  |
| [With a mode of dates, the same taps a week later moved 35% between components](new-dates-spoke-for-no-pattern.md) | analyst-14 |
| [In `track` and `score`, labels that are new in every period counted against the patterns](new-labels-counted-against-the-patterns.md) |  |
| [Next week's `8:00` was not the result's `08:00`](next-weeks-clock-times-were-new-labels.md) |  |
| [No stall showed when the nodes were cut off from the ledger and the client was not](no-stall-showed-when-only-the-nodes-lost-the-ledger.md) |  |
| [No stall showed while the ledger had no majority](no-stall-showed-without-the-ledgers-majority.md) |  |
| [The dashboard had no time left for a weekly job whose last run was deleted](no-time-left-after-a-deleted-run.md) |  |
| [Nodes saved versions under a bare mount point, and the disks then hid both copies](nodes-saved-under-a-bare-mount-point.md) |  |
| [Nodes that waited for a core were taken for lost](nodes-that-waited-for-a-core-were-taken-for-lost.md) | cluster 33 |
| [Files and spills filled the ledger hosts' disks, and stopped the cluster](nodes-took-the-ledgers-room.md) |  |
| [`track` called numbered days that overlap in part drift](numbered-days-counted-as-drift.md) |  |
| [Telephone numbers that many riders share were shown in a column called `line`](numbers-that-many-riders-share-are-shown.md) | analyst-19 |
| [Python objects in a table became memory addresses, or times in the wrong zone](objects-in-memory-misread.md) | clients-3, input-7 |
| [On etcd 3.5.16, `status` advised a plain `resume` that lost converged jobs](on-etcd-3-5-a-plain-resume-lost-jobs.md) |  |
| [One folder that could not be removed stopped a node's deleting for all later jobs](one-bad-folder-stopped-all-deleting.md) |  |
| [One file turned a dataset's order of day and month round](one-file-turned-a-datasets-dates-round.md) | datasets-15 |
| [One flawed cell turned off the comparison of dates](one-flawed-cell-hid-a-column-of-dates.md) |  |
| [One gate's outage darkened its station](one-gates-outage-darkened-its-station.md) |  |
| [One hung disk of three held up a fit for 60 s, and then for 120 s](one-hung-disk-of-three-held-up-a-fit.md) |  |
| [One job's record could end every leader in turn, and a failing coordinator was restarted without a word](one-jobs-record-could-end-every-leader.md) | design-2, design-4 |
| [A column whose type differed between files had each label twice](one-label-in-two-types.md) | input-3, input-23 |
| [A part of one line was taken for a header, and a line of sizes for an entry](one-line-taken-for-a-header.md) | restore-10 |
| [One list erased from a dataset, but not from its result](one-list-erased-from-a-dataset-but-not-its-result.md) | erasures-3, erasures-4 |
| [An I/O error on one machine's mount failed the job as bad input](one-machines-io-error-failed-the-job.md) | storage-3 |
| [`007` and `7`, or `4120.1` and `4120.10`, became two labels without a word](one-number-under-two-labels.md) | input-17, input-21 |
| [One old or foreign disk replaced a serving ledger](one-old-or-foreign-disk-replaced-a-serving-ledger.md) | operator-3a, operator-3b, operator-3c, restore-3 |
| [One placing decided that a job was too large](one-placing-decided-that-a-job-was-too-large.md) | core-2a, core-2b, core-3 |
| [Restoring one ledger host beside two without nodes reported a rollback](one-restored-host-beside-two-without-nodes.md) |  |
| [Restoring one machine reported a rollback, and ended `keep-files`](one-restored-machine-reported-a-rollback.md) | upkeep-12 |
| [Another week's riders showed a label that one rider used](one-riders-label-was-shown-by-another-week.md) |  |
| [One job's slow write to the ledger showed every job as stalled, and the leader resigned](one-slow-write-stalled-every-job.md) |  |
| [Only a folder's first marker counted](only-a-folders-first-marker-counted.md) |  |
| [Only one of the limits on memory was seen](only-one-limit-on-memory-was-seen.md) |  |
| [A wait names only the first of a machine's missing disks](only-the-first-missing-disk-is-named.md) |  |
| [Four options did less than the manual says](options-did-less-than-the-manual-says.md) | loader-12, loader-14, loader-18, loader-19 |
| [Options forgot where they came from](options-forgot-where-they-came-from.md) | datasets-1a, datasets-1b, review-1, answers-1a, answers-1b, datasets-16, review-13, datasets-6, datasets-5, datasets-11 |
| [Ordinary files were refused with a wrong cause](ordinary-files-refused.md) | input-13 |
| [Changed options were reported as changed ridership](other-options-were-reported-as-other-ridership.md) | reports-3 |
| [Outages excused any order of dates](outages-excuse-any-order-of-dates.md) |  |
| [Outages piled up, and a long list was refused](outages-filled-the-ledger.md) | review-8, scale-4 |
| [Four misreadings of Parquet's footers and Arrow's errors](parquet-footers-went-unheeded.md) |  |
| [DuckDB's Parquet of version 2 was called damaged](parquet-of-version-2-called-damaged.md) |  |
| [Small ranges kept whole blocks in memory](pieces-kept-whole-blocks.md) |  |
| [`poisson-log` failed as diverging on ordinary sparse counts, and gave no result](poisson-log-kept-diverging.md) | fits-11 |
| [`poisson-log` ended 30% short on some tensors](poisson-log-rested-at-a-poor-optimum.md) | fits-13 |
| [`predict` did not read labels as `fit` had](predict-missed-labels.md) | clients-10 |
| [A `predictive_fit` that is given can still be 0.02 to 0.04 off](predictive-fit-can-still-miss-its-error.md) | pages-9 |
| [`predictive_fit` was far off on small dense tables, most of all under the Bernoulli losses](predictive-fit-is-far-off-on-small-dense-tables.md) |  |
| [On a small, sparse week `predictive_fit` was 0.028 too low](predictive-fit-scored-a-worse-model.md) | pages-9 |
| [Rare Parquet column types ended a job with an internal error](rare-column-types-crashed.md) | input-14 |
| [Some periods that were read differently still passed as alike](readings-that-still-pass-as-alike.md) |  |
| [A job's record, its list of files and the roster outgrew the ledger on a large cluster](record-outgrew-the-ledger.md) | design-2, design-1 |
| [Refused copies of blocks were tried again on the same full disks](refused-blocks-stayed-with-full-disks.md) | cluster 30 |
| [Regular riders of an undated dataset are refused as a copy](regular-riders-are-refused-as-a-copy.md) |  |
| [Remarks were taken for unstored columns](remarks-were-taken-for-unstored-columns.md) |  |
| [Removing etcd's own folder on two hosts founded a second ledger](removing-etcds-own-folder-founded-a-second-ledger.md) | restore-2a, restore-2b |
| [Renamed files went on winning under their old names](renamed-files-won-under-their-old-names.md) | datasets-13a, datasets-13b |
| [Fetches had fixed time limits: too long for a paused node, and too short for a slow link](repair-waited-for-a-paused-node-and-never-ended-on-a-slow-link.md) | history-3, history-9, storage-11 |
| [Repeated keys and wide files exceeded `--memory`](repeated-keys-and-wide-files-exceeded-the-memory.md) | loader-10a, loader-10b |
| [Repeats in crowded minutes pass for chance](repeats-in-crowded-minutes-pass-for-chance.md) |  |
| [Without a key, some repeats were missed and others imagined](repeats-missed-and-imagined.md) |  |
| [Undated repeats, and a few dated ones, passed between adds](repeats-passed-between-adds.md) | cluster 16 |
| [A client that reached no leader took restarted nodes for down, and could not upload](restarted-nodes-counted-as-down-without-a-leader.md) |  |
| [`result.json` was synced by a descriptor that need not see the write's error](result-json-was-synced-by-another-descriptor.md) |  |
| [Nodes wrote private factors, and a colleague's erasure left the old ones](results-shared-between-users.md) |  |
| [`cluster resume` set the sound logs aside for an heir that could not start](resume-gave-up-sound-logs-for-an-heir-that-could-not-start.md) | operator-2a, operator-2b |
| [`resume` refused at once for a host that was just starting](resume-refused-for-a-host-that-was-starting.md) |  |
| [With most disks empty, `resume` went on from a log that might lag, and did not ask](resume-went-on-from-the-last-log-without-asking.md) | restore-2a, restore-2b |
| [A command by root left a local ledger that its owner could not open](root-took-over-a-local-ledger.md) |  |
| [After a restore under root's umask 027, erased riders were back unannounced](roots-umask-hid-a-restore.md) |  |
| [A card's assignment depended on how other cards spelled a station](row-depends-on-others-spelling.md) |  |
| [A row number that restarted in each file became a mode](row-number-as-a-mode.md) | input-22 |
| [Converted factors had shifted or misnamed rows, and copies of a result lost their files](rows-in-two-orders-and-results-that-died.md) |  |
| [Two stray quotes swallowed every row between them](rows-swallowed-by-stray-quotes.md) | input-1 |
| [Rows were misaligned or empty in `previous_factor`, `to_ktensor` and `--beside`](rows-were-misaligned-or-empty.md) | connectors-5, connectors-6, answers-10 |
| [While S3 was throttling, `--stall-timeout` and signals were ignored, and renewed keys were never taken up](s3-throttling-ignored-timeouts-and-signals.md) | clients-8, clients-9 |
| [`status` said "safe to stop" of machines that jobs or the ledger still needed](safe-to-stop-was-said-too-soon.md) | history-1, storage-2, operator-1, operator-10, design-6 |
| [On clustered nonzeros the reported fit was far from the true one, and above 1](sampled-zeros-gave-a-fit-above-one.md) | fits-1 |
| [`verify --save-keys` failed as the manual prints it](save-keys-needed-its-folder.md) |  |
| [Following the report's advice of `--value-is count` ended the comparison](saying-that-a-value-counts-ended-the-comparison.md) |  |
| [`score` held a closed date against the patterns](score-held-a-closed-date-against-the-patterns.md) |  |
| [`score` left out dark rows in silence](score-left-out-dark-rows-in-silence.md) |  |
| [`score` took closed dates off twice](score-took-closed-dates-off-twice.md) |  |
| [Under a log link, or with private dates, `score` held a closed date against the patterns](score-under-a-log-link-expects-closed-dates.md) |  |
| [A second header that differed by a byte was fitted as a row](second-header-read-as-a-row.md) | input-5 |
| [Rows that two files shared were counted twice](shared-rows-counted-twice.md) | input-10, input-11, input-20, input-18 |
| [With fsyncs of 1.4 s, a command could use up its 30 s](slow-fsyncs-change-the-ledgers-leader.md) | cluster 28 |
| [A converged fit of a small tensor fails the audit on a 512th of its slices](small-groups-fail-the-audit.md) | fits-14, fits-15, fits-16, fits-17a, fits-17b |
| [A large job loaded again and again beside small ones](small-jobs-evicted-a-large-load.md) |  |
| [Some moves still took back corrections unasked](some-moves-still-take-back-corrections.md) |  |
| [The backup script refused three kinds of sound backup](sound-backups-were-refused.md) |  |
| [On dense tables, `predictive_fit` was up to 0.06 too high at too high a rank](spare-components-inflated-the-predictive-fit.md) |  |
| [`stability` gives 0.8 or more to some components that vary between seeds](stability-passes-components-that-vary.md) |  |
| [A stall outlasted the return of a dataset's file, and the emptying of one disk](stalls-outlasted-a-file-and-a-disk.md) | review-15 |
| [During a rollback's stall, `status` advised deleting a dataset that could be recovered](status-advised-deleting-after-a-rollback.md) |  |
| [`status` advised giving up the very host that it ran on](status-advised-giving-up-the-host-that-it-ran-on.md) | operator-4 |
| [`status` said `queued` while nobody led the cluster](status-said-queued-while-nobody-led.md) |  |
| [`status` without a job waited for one paused machine several times, and showed the stall late](status-waited-for-a-paused-machine-in-turns.md) |  |
| [`strip` copied the pattern of one rider](strip-judged-patterns-by-other-riders.md) | answers-2a, answers-2b, answers-2c |
| [Superseded files were fitted through a link, and from Databricks' folders](superseded-files-behind-links-and-commits.md) | input-18 |
| [Delta and Iceberg tables, frames and S3 failed where plain files worked](tables-failed-where-plain-files-worked.md) | connectors-4, connectors-8, connectors-9, connectors-10, connectors-11, connectors-12, connectors-14, connectors-15 |
| [Tables from memory lost corrections](tables-lost-their-corrections.md) | datasets-14, connectors-1 |
| [Two test clusters could draw the same loopback addresses](test-clusters-could-share-addresses.md) |  |
| [A month with one Monday fewer was reported as "Monday has 18% fewer taps"](the-calendar-was-reported-as-a-change.md) | pages-3 |
| [The simulator's checker excused a worse end that the job had not explained](the-checker-excused-an-unexplained-worse-end.md) |  |
| [The client sent only its own part of the input, or nothing](the-clients-files-were-not-compared.md) | history-2, storage-4, clients-12 |
| [The dashboard said "usual" for a speed that nobody measured, and lacked the ledger's notes](the-dashboard-claimed-what-it-had-not-measured.md) |  |
| [The documents contradicted each other, and had lost promises](the-documents-contradicted-each-other.md) |  |
| [With several ranks and a time limit, the first rank could leave the later ones no time](the-first-rank-takes-the-whole-time-limit.md) |  |
| [A file's first rows decided which column was its id](the-first-rows-chose-the-id.md) | loader-11, loader-13, loader-21 |
| [With a vanished leader and no successor, the gauges blamed the ledger](the-gauges-blamed-the-ledger.md) | upkeep-11 |
| [The last copies of a damaged file were deleted](the-last-copies-were-deleted.md) |  |
| [The memory estimate left out the measuring of a version, and the fit afresh](the-memory-estimate-is-under-for-beta.md) |  |
| [With a million labels in a shared mode, a fit took twice the memory that was estimated](the-memory-estimate-missed-the-grouping.md) | fits-6 |
| [`expected --beside --cluster` refused negative values](the-nodes-sums-refused-negative-values.md) |  |
| [The predictive fit of a model's own rows had no deadline](the-predictive-fit-had-no-deadline.md) |  |
| [The queue was ordered by the clients' clocks](the-queue-was-ordered-by-the-clients-clocks.md) |  |
| [The manual's restore failed where `etcd/` was a mount point](the-restore-failed-on-a-mount-point.md) |  |
| [The final save waited without bound for the fit behind `predictive_fit`](the-save-waited-for-the-predictive-fit.md) | fits-9 |
| [A period that the user gave ran on past `--time-limit`](the-time-limit-did-not-bound-a-period.md) | fits-10 |
| [The first warm start after the upgrade reopened an outage](the-upgrade-reopened-an-outage.md) |  |
| [A warm result shared the earlier one's private dates and staff](the-warm-start-was-shared-unjudged.md) |  |
| [Run twice, the weekly script started from its own week and overwrote it](the-weekly-script-overwrote-its-own-week.md) | restore-6a, restore-6b |
| [Of several ranks, the wrong one can be kept](the-wrong-rank-can-be-kept.md) |  |
| [Thinned cells raised the rank that `huber` kept](thinned-cells-raised-hubers-rank.md) |  |
| [`1.200` beside `3,5` was read as 1.2, unless the delimiter was a semicolon](thousands-read-as-a-fraction.md) | input-19 |
| [`--method tied --pull 0` ended with an internal error](tied-pull-of-zero.md) | fits-7 |
| [Times were moved to another hour or day by the way that their format was matched](times-in-the-wrong-hour.md) | input-2, input-8, input-19 |
| [On small dense tables, too low a rank was kept](too-low-a-rank-was-kept-on-small-dense-tables.md) |  |
| [`track` showed a closed day as a fall](track-showed-a-closed-day-as-a-fall.md) |  |
| [`track` took fare codes for days](track-took-fare-codes-for-days.md) |  |
| [Under a log link, `ElasticCP.transform` of a sample depended on the other samples](transform-depended-on-the-batch.md) | connectors-7a, connectors-7b |
| [Under a log link, `transform` was not the fitted model where the samples are not the longest mode](transform-of-wide-data-is-not-the-fitted-model.md) |  |
| [Two dates of late rows counted as whole days](two-dates-of-late-rows-were-days.md) |  |
| [Two empty disks can hide an erasure from a restore](two-empty-disks-hide-an-erasure.md) |  |
| [Two hangs of the input in a row kept a job from ending in time](two-hangs-in-a-row-outlasted-a-seed.md) |  |
| [Two large jobs ran at once](two-large-jobs-ran-at-once.md) |  |
| [A machine that briefly had a ledger host's name fought for its seat without end](two-machines-fought-for-a-ledger-seat.md) | upkeep-4 |
| [Two running machines with one name were taken for one, and a partial tensor converged](two-running-machines-shared-a-name.md) | operator-6b |
| [Two short outages during one file's upload counted as one long stall](two-short-outages-ended-an-upload.md) |  |
| [`drain --undo` and `forget` of a machine left its nodes drained](undoing-a-drain-left-nodes-drained.md) |  |
| [Beside very uneven hubs in two modes, a small table converged far from the planted deviance](uneven-hubs-converge-far-from-the-planted-deviance.md) |  |
| [Dates that were stored as UTC's midnights went back a day](utc-midnights-went-back-a-day.md) |  |
| [`verify` failed a right result if no outage lay in its period](verify-failed-a-week-without-outages.md) | answers-4a, answers-4b |
| [`verify` failed untouched results that fit closely, or whose rows cancel](verify-failed-right-results.md) | clients-16, fits-3 |
| [`verify` of a large dataset seemed to hang](verify-of-a-large-dataset-seemed-to-hang.md) | cluster 7 |
| [`verify` passed an infinite loss, and `--from-parts` a damaged result](verify-passed-damaged-results.md) | clients-4, restore-7 |
| [`verify` of files refused a key's `6:07:04` that an add took](verify-refuses-an-unpadded-hour.md) |  |
| [`verify` never checked `standard_error`, and could not see the error of the job's sample](verify-trusted-the-sample-and-its-error.md) |  |
| [`wait` and `export` that began without the ledger gave up after 30 s, whatever `--stall-timeout` said](wait-and-export-begun-without-the-ledger-gave-up.md) |  |
| [A job that waited through an upgrade failed on a question that its release did not ask](waiting-job-asked-new-questions.md) |  |
| [A column `weekday` that counts from Sunday is misnamed](weekdays-from-sunday-are-misnamed.md) |  |
| ["What changed" and the warnings guessed from a mode's name what it was](what-a-mode-is-was-guessed-from-its-name.md) | analyst-1, analyst-6, analyst-10, pages-1 |
| [Wide rows took a load over `--memory`](wide-rows-exceeded-the-memory.md) |  |
| [A restore of the only ledger host undid an erasure in silence](workers-vouched-for-a-restored-ledger.md) |  |
| [Workers without their disks were `up` and `safe to stop`](workers-without-their-disks-were-up-and-safe.md) |  |
| [A stretch of zero bytes deep in a text file hid the rows that it had replaced](zero-bytes-hid-rows.md) | input-12 |
| [An id that differs in the zeros before its first group erases nobody](zeros-before-a-first-group-erase-nobody.md) |  |
