# Journal

One entry for each key decision: the problem, the options with their numbers, and the choice. An entry's figures are those of its day.
Today's are in [docs/](../README.md#documentation), and the alternatives that lost are in `experiments/`.

[bugs/](bugs/README.md) has one file for each bug, and [checking-the-fixes](checking-the-fixes.md) what independent testers made of the fixes.
[contradictions](contradictions.md), [loosened-cluster-checks](loosened-cluster-checks.md) and [loosened-model-checks](loosened-model-checks.md) go through the promises and tests that had been weakened.

## Finding and training the model

| Entry | Subject | Today |
|---|---|---|
| [auditing-a-rest](auditing-a-rest.md) | 200 more passes before a fit whose components cancel says converged | Stands |
| [three-steps-a-week](three-steps-a-week.md) | A warm fit's passes, and the last pass that closes the center | Stands; its aim is missed |
| [closing-the-center](closing-the-center.md) | One last exchange builds the shared rows from every block's counts | Stands |
| [checking-a-fit-as-it-runs](checking-a-fit-as-it-runs.md) | A fit's checks of its own totals, and what they cannot see | Stands |
| [a-search-at-half-the-cost](a-search-at-half-the-cost.md) | Smaller budgets, and wide tensors on their busiest rows | Stands |
| [searching-short-slices](searching-short-slices.md) | The search at a low rank, where slices have few entries | Stands |
| [touched-rows](touched-rows.md) | Blocks that hold and exchange only the rows that they touch | Stands |
| [squares-on-wide-tensors](squares-on-wide-tensors.md) | The Gaussian loss with several large modes | Stands |
| [local-steps-on-wide-tensors](local-steps-on-wide-tensors.md) | Whether local steps pay where exchanges are dear | Stands |
| [the-second-half-of-a-refresh](the-second-half-of-a-refresh.md) | The passes of a warm fit, and the export beside the save | Stands |
| [the-slowest-machines](the-slowest-machines.md) | Cutting late passes short | Stands |
| [the-kernel-and-the-export](the-kernel-and-the-export.md) | bfloat16 tables, a narrowed last refit, and last week's private rows | Stands |
| [a-search-that-comes-to-rest](a-search-that-comes-to-rest.md) | Ending a search early | Taken out again; it cost up to 1.4% of the fit |
| [unknown-cells](unknown-cells.md) | Weights, filling in for outages, and fitting only the given cells | Stands |
| [the-weekly-phases](the-weekly-phases.md) | Looks, estimated passes, a refit that scores, and rows without zeros | Stands; adds to last-refit |
| [a-quicker-refresh](a-quicker-refresh.md) | Events opened as keys, estimated passes in cold fits, and what holds the refresh | Stands; its aim is missed |
| [long-keys](long-keys.md) | Keys of over 40 bytes, within `--memory` | Stands |
| [bounded-memory](bounded-memory.md) | Paged arrays, and a fit within `--memory` | Stands |
| [search](search.md) | Annealed trials on samples find the components before training | Stands; the next two replaced its samples and its budget |
| [searching-on-groups](searching-on-groups.md) | A search in a fifth of the time | Groups stand; the next replaced its trial and its cure for faint patterns |
| [contrast-and-ablations](contrast-and-ablations.md) | What each part of the search earns; faint patterns; searching beside the loading | Stands |
| [samples-by-weight](samples-by-weight.md) | Samples that miss no heavy slice | Stands |
| [training](training.md) | Local steps, steps without a barrier, and one stopping measure | Stands; fewer-passes replaced its extrapolation of the pace |
| [late-blocks](late-blocks.md) | Standing proposals under every loss, a held center, and the period | Stands; replaces training's part on other losses |
| [fewer-passes](fewer-passes.md) | Longer steps, a growing share of the slices, and waiting near rest | Stands; last-refit changed its schedule and its grace |
| [last-refit](last-refit.md) | The least number of whole passes, ending on the last refit, and slow blocks | Stands |
| [right-fits](right-fits.md) | A suite of fits, and the wrong ones that it found | Stands |
| [poisson-kernel](poisson-kernel.md) | Counts in a second array, and what each trick gave | Stands |
| [large-modes](large-modes.md) | Threads on one replica, where several modes are large | Stands |
| [limits](limits.md) | Keeping to the time limit and to the estimate of memory | Stands |
| [true-figures](true-figures.md) | Epsilon, precision, and never ending below the best version | Stands |
| [drift](drift.md) | Drift lives in the private rows | Mostly superseded by training |
| [stopping](stopping.md) | Three stopping rules that were wrong, and saddles | Superseded by training |
| [reseeding](reseeding.md) | Merging and splitting components while training | Superseded by search |
| [matching](matching.md) | Matching the blocks' components at the first exchange | Superseded by search |
| [heavy-slices](heavy-slices.md) | One label with a tenth of the entries | Its cure is superseded by samples-by-weight |
| [skewed-blocks](skewed-blocks.md) | Unequal blocks and slow workers | Its cures are superseded by search and training |
| [hubs](hubs.md) | Searching beside a giant station | Stands |
| [choosing-the-rank](choosing-the-rank.md) | Scoring a small table's ranks on the same cells | Stands |
| [intervals-only](intervals-only.md) | The predictive fit as an interval, ranks that tie, and the end of `stability` | Stands |
| [confirming-a-rest](confirming-a-rest.md) | The audit's floor, and thorough steps before a small fit says converged | Stands |
| [fitting-only-what-is-right](fitting-only-what-is-right.md) | Whole days and whole slices beside outages | Stands |

## Losses other than Poisson

| Entry | Subject | Today |
|---|---|---|
| [summing-the-heavy-cells](summing-the-heavy-cells.md) | Summing the heavy cells of a sampled loss | Stands |
| [speed-of-the-losses](speed-of-the-losses.md) | Every loss beside Poisson, exact steps, and the log links' kernel | Stands; the aim is met in part |
| [sampling-the-zeros](sampling-the-zeros.md) | Where absent cells are drawn for the reported loss | Stands |
| [every-loss](every-loss.md) | Every loss on the one route | Stands |
| [general-losses](general-losses.md) | Native loops that know no loss; sampling the zeros | Stands; every-loss replaced its exploring and stopping |
| [log-links](log-links.md) | Pools of draws for `poisson-log` and `bernoulli-logit` | Stands; every-loss replaced its stopping and its last section |
| [shared-slices](shared-slices.md) | Five faults where blocks share the long mode | Stands |
| [gaussian-reseeding](gaussian-reseeding.md) | Leaving a poor Gaussian optimum | Superseded by every-loss |
| [gaussian-settling](gaussian-settling.md) | Ending a Gaussian fit | Superseded by every-loss |
| [log-link-prior](log-link-prior.md) | A prior, and one solver for the log links | Stands; replaces the dense and the short steps of log-links |

## Comparisons

| Entry | Subject | Today |
|---|---|---|
| [comparing-the-methods](comparing-the-methods.md) | How the four methods were measured, and the surprises | Stands |
| [tuning-the-baselines](tuning-the-baselines.md) | Their periods, batches and steps | Its last section stands; training replaced the rest |
| [allreduce](allreduce.md) | The exchange of `sync` against MPI and Gloo | Measured before relays |
| [peers](peers.md) | Giving other programs a fair run | Stands |
| [generator](generator.md) | One synthetic tensor from any number of machines | Stands |

## Input and loading

| Entry | Subject | Today |
|---|---|---|
| [telling-a-copy-without-ids](telling-a-copy-without-ids.md) | One test of chance for overlaps where equal rows are usual | Stands |
| [the-first-half-of-a-keyed-refresh](the-first-half-of-a-keyed-refresh.md) | The listing, the shuffle and the write of a week | Stands; its aim is missed |
| [a-head-start-for-the-window](a-head-start-for-the-window.md) | From a refresh's written week to its first pass | Stands; its aim is missed |
| [checks-of-the-tensor](checks-of-the-tensor.md) | Counts and checksums from the input to the blocks, and their cost | Stands |
| [erased-names-keep-their-places](erased-names-keep-their-places.md) | Hiding a rider in a file's name without changing the order of files | Stands |
| [taking-a-drop-back](taking-a-drop-back.md) | `--refill` in place of a guess from the dates of drops | Stands |
| [the-data-path-of-a-refresh](the-data-path-of-a-refresh.md) | The add and the opening, beside their limits | Stands |
| [the-disks-queue](the-disks-queue.md) | Why refreshes on one machine waited for their disk | Stands |
| [opening-a-window](opening-a-window.md) | Opening stored events in half the time, and what numbered cards would add | Stands; its aim is missed |
| [the-bulk-of-an-add](the-bulk-of-an-add.md) | An add unpacks only the rows that may meet another | Stands |
| [a-flat-load](a-flat-load.md) | A load's reading and shuffle have a flat profile | Stands; its aim is missed |
| [a-shuffle-that-does-not-wait](a-shuffle-that-does-not-wait.md) | Reading ahead, and going around a late relay | Stands |
| [the-refresh-as-one-job](the-refresh-as-one-job.md) | A fit that opens its version before the commit | Stands; its aim is missed |
| [counting-cells-where-they-lie](counting-cells-where-they-lie.md) | A fit without cards counts its cells on the nodes | Stands; no gain on 70 machines |
| [one-verdict-for-adds-and-fits](one-verdict-for-adds-and-fits.md) | One verdict for adds and fits | Stands |
| [the-order-of-a-datasets-files](the-order-of-a-datasets-files.md) | The order of a dataset's files | Stands |
| [one-search-for-two-spellings](one-search-for-two-spellings.md) | One search for two spellings | Stands |
| [repeats-in-any-arrangement](repeats-in-any-arrangement.md) | Repeats in any arrangement | Stands |
| [which-column-tells-the-date](which-column-tells-the-date.md) | Which column tells a row's date | Stands |
| [whose-options-hold](whose-options-hold.md) | Whose options hold | Stands |
| [accounting-for-an-erasure](accounting-for-an-erasure.md) | Accounting for every label of an erasure | Stands |
| [stored-tiles](stored-tiles.md) | A dataset's files, and how adds, drops and erasures change them | Stands |
| [fewer-passes-over-a-row](fewer-passes-over-a-row.md) | Native decoders, a fused scatter and a sorting network | Stands; replaces what tiles lists as left |
| [one-record-a-row](one-record-a-row.md) | Pages by the megabyte, one record a row, and shared memory within a host | Stands; replaces what fewer-passes-over-a-row lists as left |
| [choosing-rows](choosing-rows.md) | `--where`, and a service day that keeps the clock's hours | Stands |
| [delta-and-iceberg](delta-and-iceberg.md) | Why the client copies a snapshot, and what is refused | Stands |
| [one-reader](one-reader.md) | One reader and one rule for labels in every command | Stands |
| [cost-of-correctness](cost-of-correctness.md) | What the fixes since `b34adea` cost in time | Stands |
| [thresholds](thresholds.md) | The numbers behind the readers' and the reports' rules, which the manual leaves out | Stands |
| [files-that-share-rows](files-that-share-rows.md) | Finding one file's rows in another, and what that costs | Superseded by counting-once |
| [counting-once](counting-once.md) | Keys, and the refusal of repeats without one | Stands |
| [tiles](tiles.md) | The path of a row through lanes and tiles | Stands |
| [raw-taps-on-one-machine](raw-taps-on-one-machine.md) | Every run of the new loader and the weekly refresh, beside `6a687fa` and DuckDB | Stands; four targets are missed |
| [raw-taps-on-16-machines](raw-taps-on-16-machines.md) | The raw fit on free and full links, and where its time goes | the-refresh-on-16-machines has later runs |
| [misread-input](misread-input.md) | When to read, to ask and to refuse | Stands; continued by one-reader |
| [reading-input](reading-input.md) | Cutting CSV into pieces, and the readers' speed | Stands |
| [unreliable-input](unreliable-input.md) | Input that changes or hangs | Stands |
| [choosing-the-grid](choosing-the-grid.md) | The grid from a survey | Stands |
| [building-blocks](building-blocks.md) | Sorting rows into a block in little memory | Its sort stands; tiles replaced the rest |
| [shuffling-in-groups](shuffling-in-groups.md) | Fewer bytes, peers and barriers | Stands |
| [loading-in-the-cache](loading-in-the-cache.md) | Small batches, huge pages, and squeezed chunks and blocks | Stands |
| [resuming-a-load](resuming-a-load.md) | Receipts, so that a failure costs only the lost blocks | Stands for a first failure |
| [declared-folders](declared-folders.md) | Declared folders, in place of guessing where the input lives | Stands |
| [manifests](manifests.md) | The exporter's list of files, and where it is checked | Stands |
| [raw-taps](raw-taps.md) | Generating a feed in order of time, with known totals | Stands |
| [the-stored-format](the-stored-format.md) | One new format for datasets, in two steps | Its second step is not built; see opening-a-window |
| [what-a-row-is](what-a-row-is.md) | `--key` or `--no-key`, and one guard against overlapping exports | Stands |
| [empty-cells](empty-cells.md) | Incomplete rows are stored, and counted exactly | Stands |
| [nearly-empty-dates](nearly-empty-dates.md) | Named dates are held against the rows | Stands |
| [mistyped-drops](mistyped-drops.md) | Guards against a slip in a date | Stands |
| [declared-columns](declared-columns.md) | `--week-starts`, one clock, and other words in place of guesses | Stands |
| [the-oldest-python](the-oldest-python.md) | Possessive repeats on early Python 3.11 | Stands |
| [one-set-of-zone-rules](one-set-of-zone-rules.md) | A job carries its client's time zone rules | Stands |
| [sound-input-that-was-refused](sound-input-that-was-refused.md) | Unused columns, Delta's case, padding, spare delimiters and archives | Stands |

## The protocol

| Entry | Subject | Today |
|---|---|---|
| [what-failures-must-cost](what-failures-must-cost.md) | Which of the promises' exceptions are limits, and which choices | Stands |
| [pushing-the-queue](pushing-the-queue.md) | Turnover, restarts and storms of faults beside a full queue | Stands |
| [a-change-keeps-its-work](a-change-keeps-its-work.md) | What survivors keep of an add or an erasure | Stands |
| [the-list-of-unended-jobs](the-list-of-unended-jobs.md) | A takeover that does not read the history | Stands |
| [the-leaders-bounds](the-leaders-bounds.md) | The leader's tables and waits, and their tests | Stands |
| [tickets](tickets.md) | A changing call takes effect once, however late it arrives | Stands |
| [the-clients-http](the-clients-http.md) | Proxies, and when a client gives a call up | Stands |
| [fewer-rounds](fewer-rounds.md) | A refresh's serial rounds on 500 machines | Stands |
| [failures-before-the-first-step](failures-before-the-first-step.md) | Recovery during the load and the search | Stands |
| [questions-side-by-side](questions-side-by-side.md) | Sparse cells, and shares by cells | Stands |
| [a-crowd-that-never-collapses](a-crowd-that-never-collapses.md) | Hundreds of clients and a slow ledger | Stands |
| [questions-on-hundreds-of-machines](questions-on-hundreds-of-machines.md) | Which machines count and fit a small question | Stands |
| [the-gateway](the-gateway.md) | Tokens, roles and the thin client | Stands |
| [the-leader-serves-the-clients](the-leader-serves-the-clients.md) | Submissions in batches, pushed changes, and records that go away | Stands |
| [nodes-that-pay](nodes-that-pay.md) | A fit gets the nodes that make it faster, and a tiny one defers its writes | Stands |
| [judging-at-the-commit](judging-at-the-commit.md) | Copies are judged at the commit | Stands |
| [promises-that-were-reworded](promises-that-were-reworded.md) | Promises that were reworded | Stands |
| [handouts](handouts.md) | Values that every range needs | Stands |
| [few-files](few-files.md) | A dataset with few files | Stands |
| [placing-by-room](placing-by-room.md) | Placing blocks by room | Stands |
| [keeping-datasets](keeping-datasets.md) | Sweeping, moving and recovering a dataset's files | Stands |
| [fair-shares](fair-shares.md) | Turns, priority, standing still for smaller jobs, shared windows, and fifty analysts | Stands; replaces the order in jobs-side-by-side |
| [slow-machines](slow-machines.md) | Leaving slow machines, SIGTERM, lost labels and sums by place | dealing-ranges replaced its trials and its move of a loaded job |
| [dealing-ranges](dealing-ranges.md) | Ranges of blocks for slow, lost and new machines | Stands; the aim is met in part |
| [machines-that-go-and-come](machines-that-go-and-come.md) | Pings, kept chunks, hurried repair, borrowed files and lost versions | Stands; a kill every 4 s is still too many |
| [protocol-as-coroutines](protocol-as-coroutines.md) | Coroutines over ports, and requests that can be repeated | Stands |
| [one-tree](one-tree.md) | One tree for calls, heartbeats and announcements | Stands |
| [sums-in-the-tree](sums-in-the-tree.md) | Calls packed and answers added up; idle nodes; what the transport costs | Stands |
| [relays](relays.md) | Exchanges added up in rows | Relays stand; one-tree replaced heads and the owners' places |
| [crowded-hosts](crowded-hosts.md) | Asking the kernel whether a silent node waits for a core | Stands |
| [suspicion](suspicion.md) | Telling a failure from load | The second opinion stands; one-tree replaced observers, and cheaper-failures the times |
| [jobs-side-by-side](jobs-side-by-side.md) | Which nodes each job gets, and who waits | Stands; "Where the time went" replaced the first division of the nodes |
| [resuming-from-memory](resuming-from-memory.md) | Recovery from the workers' rows | Stands |
| [repeated-kills](repeated-kills.md) | Not waiting for a dead process; trials that outlive an epoch | Stands; continued by gaps-between-failures |
| [gaps-between-failures](gaps-between-failures.md) | What must fit between two failures | Stands; cheaper-failures ended its limits on the stopping rule and the load |
| [cheaper-failures](cheaper-failures.md) | Earlier verdicts, spare nodes, twins, and a trend that outlives an epoch | machines-that-go-and-come replaced its twins, and its waits but for paused nodes |
| [cost-of-a-failure](cost-of-a-failure.md) | How often to save | Superseded by resuming-from-memory |
| [slow-disk](slow-disk.md) | A slow disk deposed the leader | Stands |
| [labels-in-files](labels-in-files.md) | Filters, lists and refusals lie on the nodes, and not in the ledger | Stands |
| [erring-toward-erasing](erring-toward-erasing.md) | Zeros in ids, exact lists, and restores that wait for a word | Stands |

## Machines

| Entry | Subject | Today |
|---|---|---|
| [who-calls-the-ledger](who-calls-the-ledger.md) | Five candidates watch the lease, and ledger hosts get no blocks | Stands |
| [advice-for-a-busy-ledger](advice-for-a-busy-ledger.md) | No destructive advice for a ledger that is only busy | Stands |
| [backups-beside-changes](backups-beside-changes.md) | A backup of running machines holds a whole version in any order | Stands |
| [ledger-replacements](ledger-replacements.md) | Replacing a ledger host by one with another name | Stands |
| [ledger-lines](ledger-lines.md) | Telling ledgers and their resumptions apart without a clock | Stands |
| [large-ledger-values](large-ledger-values.md) | A record that grows with the cluster | Stands |
| [ledger-members](ledger-members.md) | Founding the ledger, old disks, and why witnesses went | Stands |
| [joining](joining.md) | Hundreds of machines start without swamping the ledger | Stands |
| [transport](transport.md) | TLS, connections and dead peers | Stands |
| [starting-nodes](starting-nodes.md) | Forking the nodes from one parent | Stands |
| [start-up](start-up.md) | Where a small fit's time goes | Stands |
| [assumptions](assumptions.md) | What the code assumes of SQLite, etcd, TLS and others | Stands |
| [upgrading](upgrading.md) | A job that was running during an upgrade | Stands |
| [full-links](full-links.md) | A budget for bytes in flight, and telling starvation from a cut | Stands; replaces the last section of transport |
| [losses-on-full-links](losses-on-full-links.md) | Why the budget lost packets and starved a sender, and what the transport costs | Stands; changes full-links' rule |
| [thin-links](thin-links.md) | What filled the link between two sites | Stands |
| [zones](zones.md) | Copies in different zones, or far apart by name, with the odds | Stands; triples are no longer neighbours, as earlier entries have them |
| [disk-ids](disk-ids.md) | A record off each disk, in place of `/etc/fstab` | Stands |
| [ledger-rollbacks](ledger-rollbacks.md) | Stalling when the ledger has gone back | Stands |
| [s3-as-modelled](s3-as-modelled.md) | Checksums, prefixes, ranges, repetitions and `If-Match` | Stands |
| [deployment-gaps](deployment-gaps.md) | New volumes, etcd's releases, and which cluster is used | Stands |

## Results and answers

| Entry | Subject | Today |
|---|---|---|
| [labels-before-the-end](labels-before-the-end.md) | Sending the cards' labels during training | Stands |
| [a-report-without-the-cards](a-report-without-the-cards.md) | Counting members at the export | Stands |
| [riders-are-counted-at-the-load](riders-are-counted-at-the-load.md) | A job keeps the count of riders by which a gateway judges it | Stands |
| [ten-riders-on-each-side](ten-riders-on-each-side.md) | Which labels a comparison may show | Stands |
| [one-query-path](one-query-path.md) | Margins, `inspect` and `verify` as one query | Stands |
| [the-end-of-a-fit](the-end-of-a-fit.md) | The last save and the export | Stands |
| [what-was-observed](what-was-observed.md) | One record of what a result observed | Stands |
| [labels-that-many-use](labels-that-many-use.md) | A name shows only the labels that many riders use | Stands |
| [after-the-fit](after-the-fit.md) | `score`, `--fix`, `expected`, drift and the estimator | Stands |
| [asking-a-dataset](asking-a-dataset.md) | Reading a dataset without a job; erasing a rider from a result | Stands; not timed at full size |
| [predictive-fit](predictive-fit.md) | A fit that says when there is no pattern | Stands from "Why it was wrong"; its last section has the present form |
| [several-ranks](several-ranks.md) | Several ranks in one job, and stability | Ranks stand; stability replaced its last section |
| [stability](stability.md) | A figure that says what another seed would find | Stands |
| [changes-between-weeks](changes-between-weeks.md) | Counting both weeks in the earlier patterns; when a warm start searches | Stands |
| [anomalies](anomalies.md) | Telling an outage from a holiday or a wrong model | Stands |
| [what-a-report-may-say](what-a-report-may-say.md) | Counting cards, no all-clear without a comparison, no paths | Stands |
| [the-client](the-client.md) | Start-up, warm starts, hidden modes and killed clients | Stands |
| [export](export.md) | Fewer bytes through one client | Stands |
| [late-requests](late-requests.md) | Results that no late request can harm | Stands |
| [anomalies-against-the-earlier-input](anomalies-against-the-earlier-input.md) | Telling a change from the model's error | Stands |
| [closures](closures.md) | Finding a closure that repeats | Stands |
| [object-storage](object-storage.md) | A whole result without a rename | Stands |
| [verifying-at-full-size](verifying-at-full-size.md) | A second opinion on 3 billion nonzeros | Stands |
| [private-until-named](private-until-named.md) | Which labels, dates and components may be shared | Stands; replaces the-client's part on hiding people |
| [named-periods](named-periods.md) | The user names the period | Stands |
| [new-patterns](new-patterns.md) | Free components beside the earlier patterns | History; comparing counts replaced it |
| [verifying-keys](verifying-keys.md) | Settling keys a second time, also across machines | Stands |
| [comparing-counts](comparing-counts.md) | One comparison of observed counts, and its calibration | Stands |
| [sums-in-results](sums-in-results.md) | The sums that a result keeps, and their cost | Stands |

## Testing

| Entry | Subject | Today |
|---|---|---|
| [where-the-pages-disagreed](where-the-pages-disagreed.md) | 24 contradictions of the manual, and which side gave way | Stands |
| [checking-the-fixes-of-94699a4e](checking-the-fixes-of-94699a4e.md) | What model-run testers found in that release and in its fixes, and their leads | Stands |
| [faults-on-the-fast-refresh](faults-on-the-fast-refresh.md) | A model-run check of previews, touched rows, questions and the gateway | Stands |
| [a-first-reading-of-the-manual](a-first-reading-of-the-manual.md) | What a model that was new to the project misread | Stands |
| [second-readings](second-readings.md) | Changed tests, read by a second model; two wrong ends of late blocks | Stands |
| [checking-the-datasets-fixes](checking-the-datasets-fixes.md) | Checking the fixes since `e85b66e` | Stands |
| [rereading-the-loosened-tests](rereading-the-loosened-tests.md) | Tests that were loosened before `e85b66e`, and what was restored | Stands |
| [simulator](simulator.md) | Its design, and the bugs that it found | Stands |
| [fault-tests](fault-tests.md) | Checking the promises on real processes; every run | Stands |
| [reviewing-the-native-code](reviewing-the-native-code.md) | Sanitizers, and an overflow in Python | Stands |
| [limits-of-any-system](limits-of-any-system.md) | Expected failures that became tests of what happens | Stands |
| [second-reading-of-the-remedies](second-reading-of-the-remedies.md) | A model's reading of the changed tests, and the earlier cases run again | Stands |
| [checking-the-new-storage-under-faults](checking-the-new-storage-under-faults.md) | A model-run check of corrections, incomplete rows, files of labels, sums and upgrades under faults | Stands |

## Runs at full size

| Entry | Subject | Today |
|---|---|---|
| [a-failure-at-full-size](a-failure-at-full-size.md) | What a lost or slow machine costs a fit | Stands; its aims are missed |
| [earlier-figures](earlier-figures.md) | Measurements that later commits have not repeated | Stands |
| [where-the-time-goes](where-the-time-goes.md) | The refresh at full size, stage by stage, beside its limit | Stands |
| [lookups-and-pairs](lookups-and-pairs.md) | Columns that follow from others, in files and datasets | Stands |
| [the-refresh-on-separate-machines](the-refresh-on-separate-machines.md) | 70 machines, where quicker kernels gained almost nothing | Stands; its aims are missed |
| [a-year-on-64-machines](a-year-on-64-machines.md) | Adding and fitting 35 billion taps | Stands |
| [the-refresh-on-16-machines](the-refresh-on-16-machines.md) | The weekly refresh and the cold fit, on free and full links | Stands; its aims are missed |
| [moving-work-on-16-machines](moving-work-on-16-machines.md) | Slow and vanishing machines at full size, and later refreshes | Stands |
| [first-complete](first-complete.md) | The first complete version | History |
| [full-size](full-size.md) | One machine, from one bottleneck to the next | History |
| [512-machines](512-machines.md) | The first runs on 512 machines | History; relays and one-tree replaced its standby connections |
| [twenty-seconds](twenty-seconds.md) | What limits each phase now, and what block copies cost | Stands |
| [coordinator-load](coordinator-load.md) | The coordinator's core was the limit | The diagnosis stands; one-tree replaced the spared coordinator |
| [raw-taps-on-499-machines](raw-taps-on-499-machines.md) | 499 machines run every job exactly, at a tenth of one machine's efficiency | Stands |
| [hundreds-of-nodes](hundreds-of-nodes.md) | Counts among 512 simulated machines, and 1,000 nodes on one | Stands |
| [beside-the-start-on-16-machines](beside-the-start-on-16-machines.md) | Cold fits and refreshes, in turns with the last release | Stands |
| [the-last-check-of-the-promises](the-last-check-of-the-promises.md) | A model-run check of every promise on the new design | Stands |
| [checked-promises](checked-promises.md) | Each promise, and the test that checks it | Stands |
