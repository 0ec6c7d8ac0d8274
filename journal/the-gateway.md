# The gateway, its roles and its client

## The problem

Each analyst needed Linux, a C compiler and the cluster's keys. With the keys anyone, under any name, could delete a dataset or export every rider's row.

## Where to cut

| Option | New code | Why not |
|---|---|---|
| Tunnel the cluster's own protocol | Least | A client is a peer there. It reads shards and writes the ledger, so no role could be enforced. |
| Send a command's words, and run the command on the gateway | Little | Python would need a second path. Any option may name a file of the gateway. Output has to be censored as text. |
| A REST resource for each thing, with a client written for it | Two more copies of some 45 signatures | Each new option must be added three times. |
| **Forward the Python calls** | One stand-in class, and a table of rules | Chosen |

Only the last was built, so this comparison is by reasoning.

The commands already sat on the Python interface, so they needed no change but the type of `--cluster`. A stand-in binds its arguments by the real method's signature, and the gateway runs that method. Values are screened as typed structures, before they become text. An argument whose annotation admits a path is refused unless `wire.KINDS` says how it travels. That proved itself within the hour: `--lookup` and `--names` arrived, and were refused until they had rules.

## The client's wheel

It is the same source tree without the C, the server and six libraries: 2.0 MB. A separate package that the whole one depends on would have needed an index to install from a checkout. The cost is that the wheel carries modules which it never imports, and that the two distributions own the same files.

Reports and changes could have gone to the gateway. They run on the client, so that a result works offline and after its job is deleted. A trace of the native calls that results make found the dispersion's fit, the lookup of rows and nine small functions on labels. Their portable twins take about 140 lines, and property tests hold them to the native answers. The first trace missed `labels_in_hash_order`, which only a warm start's sums reach. The test of the wheel found it.

## Privacy

- **The job decides, and never the caller's copy of a result.** A result is a folder that anyone can edit. A forged one could make `card` public, or hand a filter on one card to a dataset's fit, whose success would tell whether that card rides. So the gateway takes only a job's id. The cost is that a deleted job cannot be a warm start.
- **The check is at the export.** An operator's job may have `--public card` or `--where card=X`. So the public modes are narrowed by the reader's token, and the riders are counted then.
- **A derived column can pass for another.** `station+card` counts as a riders' mode, so one rider with ten stations would be ten riders. A lookup to a column named `hour`, or to the names of weekdays, would show a station of one rider. Both are refused.
- **A leak that a second tester found.** Dates could be public if their column dated the fit. But a fit is dated by whatever dates it has, so `born:date` showed each birthday, with that one rider's sums. Now only the dataset's own dated column counts.
- **Messages.** The ledger's summary, "the input was refused", would leave an analyst with a typo helpless. A list of safe messages would rot. So quoted texts, paths and words with digits are masked, and only the submitter gets even that. The options that make messages quote riders are refused before.
- **Questions counted nobody.** Only a fit's export looked at its riders. `score`, `changes`, `anomalies`, `assign`, `inspect` and fits without a riders' mode answered for a dataset, or a week, of two riders. Each has its own way to the rows, but all pass `submit` or `query`, so the gateway counts there. It reads a sample that grows until it has enough riders, and keeps the count for that version of the dataset.
- **A filter's complement.** `station!=X` beside no filter showed the trips of X's one rider. The layout's count of a filter's labels would have missed the same filter as a list of all other stations, or through a lookup. So the gateway turns each filter round, and counts who is left.
- **An anomaly named a station of one rider,** once that rider had made it too busy to pass for a withheld one. A test of anomalies by a lookup found it. Only labels that the stripped result has are shown now, so an analyst sees a new station a week later.
- **A limit: differences of broad answers.** A lookup that puts X with a busy station, beside one that does not, still gives X's counts. So do fits before and after an erasure. No rule on single questions prevents that. An audit of all questions would have to be shared by all gateways and tokens, and could not take back a result from before an erasure. Noise would end the exact totals. Neither was built.

## Losing nothing

A client first asks for a ticket, which is the gateway's time. The job's id is a hash of the ticket and the token, so any gateway finds the job of a repeated call. Nothing new is stored.

The first version let the second gateway finish a job whose upload had broken off. That is wrong if the first is only paused. When it woke it found its client gone, removed the files under its own thread, failed, and would have deleted the job. This was found by reading, and not by a run. Now a repeat deletes the half-sent job and takes the next id, and a call's files stay until its thread ends. A test pauses a gateway at three steps.

Tokens are one ledger value, read at most once a second while they are in use, and trusted for 3.5 s. The audit record is a file, since a ledger write for each export would add to every small job's cost.

A wrong guess: a client took any line that it could not decode for a broken connection. One status had a `bool` where an `int` was declared, and the client repeated its call for ever. Now only a line without its end counts as cut off.

## The time left of a first fit

It extrapolates the fall of the controller's residual. Until there is one it assumes six periods, and until a pass is timed 10⁹ nonzeros times the rank a second and node. These are single runs on 127 million raw taps or a part of them, with three nodes on four busy cores. Each cell has the estimate and the truth, in seconds, without the cap of a time limit.

| Fit | At 10% | 30% | 50% | 70% | 90% |
|---|---|---|---|---|---|
| `poisson`, rank 32 | 11 / 7.5 | 8.1 / 6.0 | 10 / 4.2 | 5.5 / 2.5 | 1.1 / 0.9 |
| `poisson`, rank 8 | 5.0 / 5.2 | 5.0 / 4.1 | 2.0 / 2.9 | 3.5 / 1.6 | 1.1 / 0.6 |
| `poisson`, ranks 4 and 12 | 16 / 7.2 | 20 / 5.6 | 5.2 / 3.9 | 1.0 / 2.3 | 0.6 / 0.8 |
| `bernoulli-odds`, rank 8 | 3.4 / 31 | 5.0 / 24 | 8.5 / 17 | 12 / 10 | 15 / 3.4 |
| `gaussian`, rank 8, stopped at 50 s | 2.5 / 45 | 7.7 / 35 | 26 / 25 | 36 / 15 | 45 / 5.0 |

The constants were chosen from the first of these, and the floor for other losses from the last two, so these are not new data. Under those losses the residual says little, and the estimate is mostly a share of the time so far. A like earlier fit is preferred where there is one.

## The crowd through it

`python -m benchmarks.many_clients FOLDER load --clients N [--gateways G [--stripped]]`, with the nodes, the ledger, the gateways and the clients all on four cores of a host whose load was 40 to 70. So rates vary by half from run to run, and only those that alternated can be compared. Every answer was right. For stripped results that means the job, the nonzeros and the total, since the loss needs the riders.

| Clients | Through | Jobs a minute | Median, s | Slowest 1%, s | Core ms a job: gateways; clients |
|---|---|---|---|---|---|
| 50, alternately | The keys | 126, 124, 120 | 19 to 21 | 26 to 29 | none; 150 to 160 |
| | One gateway, stripped | 132, 114, 138 | 19 to 21 | 24 to 34 | 157 to 181; 25 to 29 |
| 200, one after the other | The keys | 171 | 46 | 63 | none; 147 |
| | One gateway, stripped | 130 | 63 | 77 | 213; 31 |
| 200, one of two gateways killed | Whole results | 79 | 87 | 117 | |
| 200, the leader killed | Two gateways, whole results | 58 | 76 | 109 | |

- In the pair of 200 the nodes also took 36% longer for each job, so the host's load explains some or all of that gap.
- The killed gateway cost no error or stall, and no pause over 3.5 s. That run was before the next item.
- Sending a waiting client only a status that has changed took the gateway from 311 and 345 ms a job to 213, at 200 clients. Those runs did not alternate.
- The killed leader cost no error, but a pause of 11.6 s, where the target is 5. The cause was [the leader's queue](bugs/a-takeover-woke-the-whole-queue.md), and not the gateway.

What stands in the way: a gateway is one Python process. At 160 to 210 ms a job it would serve some 300 jobs a minute (extrapolated), so a busier cluster needs more gateways. Its profile at 200 clients is flat: about 40% on the loop that talks to the cluster, 15% on HTTP, 13% in the waiting threads and 10% in `strip`.
