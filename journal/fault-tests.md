# Fault tests on real processes

The simulator replaces the transport, the disks, etcd and the mathematics. These tests keep all four. Their rules were written from the
promises, separately from the protocol; only the recorder knows its messages.

## How to check exactly-once on the real numbers

Sequence numbers prove nothing: an owner can count an exchange and merge it twice. There were two ways.

- A model that counts. It is simple and exact, and the simulator has one. But its exports mean nothing, so P2 and P3 would need
  separate runs, and the real merges would never meet a fault.
- Record every staged part and every step, and replay each epoch from its first rows. This was built. One run checks P1 to P5 with
  any loss and method. It costs about 13 MB of record a minute on 8 nodes, and it borrows the product's `merge`.

Rows that are read or saved are recorded as a randomly weighted sum of rows, and must match the replay to 1e-6. The replay takes a
step to be the union of what all owners were told, so a part that one owner never hears of shows up too. A doubled merge and a dropped
part, both with correct sequence numbers, were each caught.

Jobs on such small tensors end in under a second. Sleeping until a fault was due would make the tests depend on the machine's speed. So
a *brake* holds the workers after 8 exchanges, and a *trap* kills the first node that gets a chosen request.

## How to make every loss meet a fault

With a fixed mix of jobs and a fixed time, one Poisson job met the first 19 faults of a 256-node run, and most losses met none. A longer
run would only have made that less likely. So the long form begins with trials, which are repeated until each loss and method has
stalled with a version and saved another. The checker works out the same from the ledger, and fails a run that missed one. That took
260 to 430 s on one host. It costs convergence: most trials are cancelled or deleted, so few jobs of a run end by themselves.

Exports of these tensors took a fraction of a second, so cleanup never met one. A quarter are now delayed by 8 s. Findings 6 and 8
came from that, in the first runs.

## How to know that a rule can fire

Bugs planted in real nodes are the best evidence, but each needs a cluster of its own, and five of them reached four rules. The other
rules had never been seen to fail on purpose. So one real record is now changed in memory, once for each rule, in about a minute for all. Every
rule fired. That shows that a rule reads its evidence, and not that the recorder would capture a real bug's; the planted bugs stay for that.

## What was found

| | Finding | Fix |
|---|---|---|
| 1 | `poisson-log` by `sync` on a 2x2x1x1 grid saved a first version with a fit of −0.30. Each return to it was at once judged a divergence against the earlier probes, and after 8 the job failed. | The controller forgets the probes' history after a setback. |
| 2 | With the coordinator paused, `status` waited out three timeouts of 2 s and then said `running`. A client saw the stall after 6.2–6.5 s on 8 nodes, and up to 10.7 s on 256. | `status` says `stalled` when the coordinator does not answer: 2.6 s. The first fix could wait twice (5.2 s). |
| 3 | When the silent machine also led etcd, a read waited 2 s and then 3 s. On separate machines the stall showed after 5.9 and 6.2 s. | Reads also ask the next member after 0.8 s. On loopback, 8 trials each: 2.8–6.2 s before, three of them over 5 s; 2.6–4.6 s after. |
| 4 | Damage to a finished job's file was never found, and counted as a copy. With two copies, corrupting one disk and wiping another lost versions. | Ended jobs' files are now read every 12 hours. Within that time the risk remains. |
| 5 | By reading: that scrub passed over queued and stalled jobs, whose files can lie as long. | It reads every job's files. |
| 6 | A job that ended while an export held an older version kept that version for good. Only a commit pruned. | The end of a hold prunes too. |
| 7 | A new coordinator answered `status` before it had written its stall. One answer said `running`, 7.2 s into a pause and between two that said `stalled`. | `status` keeps the stall shown during the takeover. With ledger writes slowed to 0.7 s, such answers went from 15 to 0. |
| 8 | A hold was dated by the client's clock and expired by the coordinator's. With that a day ahead, cleanup removed versions under running exports, which failed: 18 delayed reads in one run. No answer was wrong. | A hold expires by the leader's own monotonic clock. |
| 9 | A full disk killed a ledger host's etcd, and its good log was set aside. Writing a new mark failed, so the host later took itself for a founder, and started etcd with its old identity and no log. etcd refused. Meanwhile the leader was paused: there was no majority, and `status` hung for 9.6 s. It came in one of three runs with the same faults. | A host whose log is aside never passes for a founder (`610ac2a`). [Confirmed](#a-full-disk-under-etcd) on separate machines. |

Seen, and open when this was written:

- A native library that was older than the Python code crashed every worker: nothing checks that they match. Such a job blocked the
  queue then, and now lets it pass.
- Full disks stall a new job only if they report no room at all. With a few KB left on the emptiest, it is refused as too large.
- On 256 nodes of an overloaded host, a paused coordinator was replaced after about 11 s.

## Where the tests were wrong

| Mistake | Replaced by |
|---|---|
| One node claimed two traps and died at the first. | A trapped node claims no other. |
| Partly staged exchanges were counted only if no step named them, but behind a barrier a step does. | All are counted. |
| The planted "one copy" left some shards with none, so the export hung. | The owner keeps its own. |
| Random corruption was left in place, and added up to every copy (finding 4). | Disks are damaged at least 15 s apart. The corrupted disk was also wiped, which was a weaker check (next row). |
| With the wipe, the long form passed whether or not damage was ever found. The scrub alone could not replace it, since no run lasts 12 hours. | The damage stays, the scrub runs every 4 s, and a new rule allows no damaged copy of a latest version or its labels at the end. With the scrub switched off, the named scenario breaks that rule and fails. The machine is restarted, so that the repair need not wait two minutes. |
| On separate machines, 19 reads of one shard missed the replay by up to 2e-6. With `OPENBLAS_CORETYPE=Haswell`, that job's replay was exact to the last bit. | The same BLAS kernels on both sides. The tolerance is unchanged. |
| The time until a stall shows counted only calls begun after the fault. It gave 5.2 and 5.3 s where clients had been told at 2.4 and 2.5 s. | The first answer received after the fault. The limit is unchanged, and finding 3's record still fails. |
| Filling two machines' disks once left 76 KB free, and the nodes never noticed. | Disks are filled continuously, and failed writes are recorded, which shows that the fault had its effect. |
| A job that was deleted 0.11 s into a fault had no status to show, and was charged the fault's whole 8 s. | The clock stops when a delete succeeds, unless a later answer says `running`. The limit is unchanged; `test_stall_rule.py` has the cases. |
| The long form asked for a third copy on a local cluster too, which keeps two by design. With `--local` it could not pass. | Two copies there, and three elsewhere. |
| A trap's pause was recorded with no end, so the node counted as silent for ever. | The node records the pause when it wakes. [No rule changed](#a-pause-without-an-end). |

## Runs

One host is a 32-vCPU AMD EPYC (Zen 4), of which these runs shared 10 to 12, with load averages of 30 to 150. Each row is one run.

| Cluster | Commit | Seconds of faults | Jobs | Reads replayed | Versions recomputed | Broken |
|---|---|---|---|---|---|---|
| 8 nodes, etcd | before any fix | 240 | 26 | 41,167 | 107 | Findings 2 and 4 |
| 256 nodes, etcd | before fix 2 | 240 | 8 | 301,042 | 27 | Finding 2 |
| 16 nodes, local | after fix 2 | 200 | 18 | 59,434 | 91 | None |
| 256 nodes, etcd | after fix 2 | 420 | 14 | 440,311 | 36 | The 5.2 s; two jobs never ended, on the stale library |
| 10 separate one-core machines | `69572e3` | 400 | 37 | 71,739 | 167 | Finding 3 |
| 256 nodes, etcd | `2b5f646` | 400 | 8 | 777,593 | 74 | None, once the stall's measure was mended (above). Stalls showed in 0.5–3.3 s. |
| 256 nodes, etcd | `d34388c` | 400 | 13 | 642,933 | 75 | None. Stalls showed in 0.3–2.7 s, and once in 4.4 s, after the coordinator was killed at a step. |

The last run shared 16 vCPUs, with load averages of 150 and more. Its first 19 faults met one Poisson job, which converged; the
other losses met the last seven or none, and the trap for loading never fired. Nine jobs were deleted by the workload. The second corruption damaged 386 files
of ended jobs, and all were found within 5.6 s.

Exact losses agreed with the float64 recomputation to 4e-9 or better. Converged Poisson fits were 1.07 to 1.08 times the planted
model's, at twice its rank.

The separate machines met power loss (of the coordinator, and three times of all), one machine cut off, three cut off with a ledger
host among them, a one-way cut, a cut between two nodes alone, a pause of 30 s, disks capped at 20 operations a second, clocks a day
ahead and an hour behind, and a ledger host that was destroyed and replaced. Then seven of the ten disks were wiped. The job named the
shards' last holders and stayed stalled, every export failed and left nothing, and `restart` gave a result. That run was not repeated
after fix 3: no machines could be had for `d34388c`.

After the last fixes to the election and the shuffle, the 256-node run was made once more, on `3668dc2` with seed 1630 and 300 s of faults. It broke
no rule, and the slowest stall showed after 4.1 s.

With the trials, every run below met every loss and method. The 256-node runs had 20 vCPUs.

| Cluster | Commit | Jobs | Reads replayed | Versions recomputed | Slowest stall | Broken |
|---|---|---|---|---|---|---|
| 16 nodes, seed 11 | `da2bcc0` | 25 | 106,122 | 72 | 3.1 s | Finding 6; the deleted job's 8 s |
| 256 nodes, seed 1834 | `74aa283` | 15 | 1,126,507 | 110 | 4.2 s | Finding 7 |
| 10 separate machines | `74aa283` | 32 | 116,610 | 184 | 4.4 s | Finding 8 |
| 256 nodes, seed 1902 | `18430a1` | 18 | 1,256,862 | 106 | 3.2 s | None, though finding 7 was still there |
| 10 separate machines | `18430a1` | 27 | 129,640 | 218 | Over 9 s | Finding 9 |
| 256 nodes, seed 1916 | `000ca14` | 21 | 948,221 | 79 | 3.2 s | None |
| 10 separate machines | `000ca14` | 30 | 120,211 | 204 | 3.5 s | Two removals that the cleanup rule took to be early |

Those two were under 0.05 s before the end of a delayed read, by different machines' clocks, and both exports succeeded. The rule
made no allowance for the clocks' error of 0.1 s. It does now, after a second reader checked the change, and that record passes. The run also shows that a pass clears no race: findings 7 and 9 each had a run
without them before they were fixed.

These separate machines met the faults above, and four pauses of whichever machine led etcd. Their disks were really full. With two of
ten full, saving went on elsewhere. With nine, the job stalled by name, and saved again 0.3 s after there was room.

## A full disk under etcd

Finding 9 had come in one run of three, so a pass proved little. These runs kept a ledger host's disk full, also of what etcd frees when it
exits, and restarted or power-cycled it, with its own, an old and a wiped disk. The logs show the mended path: three failures, then
`etcd cannot start: [Errno 28]`. No host founded twice, and a member with a good log kept its identity.

The faults were timed by UDP echoes from the clients' machine. Each row is one run, on 10 separate machines.

| Nodes | Commit | Seconds of faults | Jobs | Versions recomputed | Slowest stall | A member served, once its disk had room | Broken |
|---|---|---|---|---|---|---|---|
| 10 | `a9777e4` | 400, of full disks alone | 11 | | 1.8 s | After 1.5 to 26 s | Too few faults for every loss; one pause (below) |
| 10 | `0ba0ed3` | 870 | 54 | 360 | 3.5 s | After 1.3 to 3.6 s | None |
| 40 | `92245ec` | 590 | 36 | 257 | 2.7 s | After 1.2 to 8.3 s; 16 to 17 s when all three had been full | None |

- The 26 s were the wait between restarts, which has since been cut to 4 s.
- The 16 s fit that wait and two of 6 s, in which each host asks whether the others serve while none does. This was read from the code, and not traced.
- A command that started on a full disk ended, and took its ledger member with it. That was mended before the last run, except for an empty folder.
- In the first run, a ledger host was paused while another's member was out. `status` waited 10.5 s and then said `stalled`, which broke the rule of 5 s.
  No answer is promised without a majority, so in the later runs that rule left out faults that take the majority away, counting the members that were out before.

## The 5 s without a majority

That exemption was reviewed by a reader who had not made it.

**The old rule was wrong.** Readers learn a job's state from the ledger, and the promises had said since `6c29404`, before the run, that `status` fails
without a majority. The target of 5 s is for lost owners, workers and coordinators.

**The exemption was laxer than the promises.** It was in neither the checker nor the repository, so what the runs on `0ba0ed3` and `92245ec` left out can no longer be seen. The only way to leave
out a fault was to omit it or its `--silent` nodes. That also turns off "nothing is saved while a shard is unreachable" and "a stall stays shown", which hold without
a majority too. And it lasts for the whole fault, even if the majority returns at once.

Now an outage is an event of the record, and the fault keeps its silent nodes. The 5 s count from the majority's return, and the other two rules are
untouched. An outage that begins after the 5 s excuses nothing. A member is out while it does not answer `/version`, so an election is no outage. The long form on one host records no
outages, and is as strict as before.

A second reader, who wrote neither the rule nor the product, agreed that the old rule was wrong, and found the new one too lax in one case. "A stall stays shown" looked
only at calls begun after the 5 s. A call begun before them, held up by the outage and then answered `running`, passed both rules, and had broken the old one. That is
just the call that a waiting client has open. So where an outage delays the limit, an answer now counts by when it arrived. A made-up record of this case passed before and fails now.

With two of three members paused, `status` failed after 56, 56 and 58 s on `a99d810`, where 30 s were promised. One attempt takes 27 s, and the patience
was looked at only between attempts. Since `59a5bdd` the 30 s also cut an attempt short.

## No third copy on a local cluster

The same second reader checked this change, and left it as it is. The promises give a third copy "where there are three machines", and say of a local cluster that its machines are
stand-ins and "both copies are on one host". Both sentences date from `6c29404`, so the old rule asked for what was never promised. The new one still asks for two copies there. The testbed decides
which rule applies, and not the product's own report, so a cluster that wrongly took itself for one host would still fail. The packed cluster with etcd, and separate machines, still need three.

## Faults during settling

The replay needed no change, since momentum is applied by the workers, and owners merge as in any step. But nothing could tell a fit that had settled from one that a recovery had
cut short. Now the recorder notes which exchanges are settling passes, and the checker follows the last version back through its epochs. It counts passes, and does not judge the drift.

Most trials are cancelled before they settle, so the long form meets this by chance: four Poisson recoveries and no Gaussian one in a run of 16 nodes (seed 455, `c5c9650`; 20 jobs,
127 losses recomputed, stalls shown within 2.8 s, no rule broken). So named scenarios slow the passes until a version is saved among them, and then kill an owner and the coordinator.

Each recovery asked for 30 passes to gather momentum again. In one process, a Poisson fit that was restored every 20 steps had not converged after 1,500, with 3 of 3 seeds (`a99d810`).
Since `35b4d3f` a fit that has taken 200 passes in all need not gather it again, and such a fit converged after 236.

## A queued job that lost its place

A second run of 16 nodes (seed 527, `361c086`) broke "jobs start in order". Each failure raises the epoch of a waiting job too, and these counted as epochs without a version. At its
eleventh, a job that had never had a turn rested for 5 s, and one submitted 142 s later passed it. The rule is unchanged. Since `ee526e2` the count starts again whenever a job
waits for its turn, and `failures_under_another_job_cost_a_queued_one_no_place` stages the case.

## A pause without an end

Both checks ran once on `8058d53`, with seeds chosen beforehand and the stall rule as tightened above.

| Cluster | Seconds of faults | Jobs | Reads replayed | Versions recomputed | Recoveries while settling | Slowest stall | Broken |
|---|---|---|---|---|---|---|---|
| 256 nodes on 20 vCPUs, at load averages of 114 to 241; seed 2601 | 550 | 18 | 1,579,047 | 148 | 7 Poisson | 4.12 s | "A stall stays shown", by three answers |
| 40 nodes on 10 separate machines; seed 2602 | 520 | 33 | 612,056 | 261 | 9 Poisson, 1 Gaussian | 3.2 s; 9.9 to 11.3 s in three ledger outages of 10 to 11 s | None |

On 256 nodes a trap paused the coordinator just after a commit, and the test woke it 8 s later.

| Seconds | Event |
|---|---|
| 2.55 to 7.96 | Every answer says `stalled` |
| 8.08 | The node records a ledger write, so it is awake |
| 8.11 | Three answers say `running`, in the old epoch |
| 8.93 | `stalled` again |
| 9.46 | A new coordinator raises the epoch |

No shard was out of reach at 8.11 s, so P4 held. But a trapped node wrote its fault before it stopped, with no end, and the checker takes such a fault for a death. That shows
only if the node wakes before its epoch is over. Since `9773920` the node records the pause when it wakes. That also holds these pauses to "nothing is saved while a shard is
unreachable", which had passed over them.

The failed run's record was checked again by the same checker, with each of the two pauses by a trap ended at its node's next event (8.08 and 9.90 s), which is no earlier than
it woke. That broke no rule. It is a reading of a failed run, and not a run that passed.

Two other readers found the old test wrong and the new one as strict. The 256-node run was then made once more, on `9773920` with the same arguments and seed. It broke no rule, with 14 jobs
and 91 losses recomputed. Every loss and method recovered, and the slowest stall showed after 4.23 s.

That reading also found that `a056eb8`, which lets no outage excuse an answer of `running`, only tightened the rule. It found two gaps, [since closed](#three-gaps-closed):

- A node that is killed while a trap has it paused would leave no fault in the record.
- A `status` call begun within the 5 s may answer `running` after them, if another call has already shown the stall.

On the separate machines of `8058d53`, one planned kill of an owner, on slow disks, fell between two jobs and struck nobody. Owners were still lost with their machines. Four submissions were refused
while nine disks were full, since a file could not be kept on two machines. No job that converged in either run on 256 nodes was one that must settle, so only the separate machines applied the two rules on settling.

## Two rules broken on separate machines

Two more fixes followed: to the election after a leader's crash (`f4729d0`), and the Check stage for more losses (`559e9bf`). So both checks ran once more, side by side, on `559e9bf`
with seeds chosen beforehand. Every loss and method recovered in both. Neither was repeated, and no rule was changed.

| Cluster | Seconds of faults | Jobs | Reads replayed | Versions recomputed | Recoveries while settling | Slowest stall | Broken |
|---|---|---|---|---|---|---|---|
| 256 nodes on 20 vCPUs; seed 2603 | 400 | 14 | 1,287,856 | 99 | 2 Poisson | 2.86 s | None |
| 40 nodes on 10 separate machines; seed 2604 | 520 | 27 | 686,423 | 241 | 9 Poisson | 4.58 s; 12.2 s in a ledger outage of 10.1 s | "A stall stays shown", by 31 answers; "cleanup spares a version that is being exported", once |

The separate machines had the same plan of faults as on `8058d53`. The planned kill of an owner on slow disks again struck nobody. Both findings are traced below.

### A coordinator that wakes before its owners

Two ledger hosts were paused together. One had the coordinator, and the other the owners of three shards.

| Seconds | Event |
|---|---|
| 0 to 10.1 | The ledger has no majority, so `status` waits and nobody can take the seat |
| 10.1 | The coordinator's machine wakes |
| 10.16 to about 12 | 31 answers say `running`, in the old epoch, most of them to calls begun after it woke |
| 12.22 | `stalled`, naming the silent owners |
| 13.6 | The epoch is raised |
| 18.1 | The owners' machine wakes |

Shards were out of reach, so this is the product's fault. No version was saved meanwhile. By reading: the leader measures silence on a clock that runs only while it does (`membership.py`), so
that its own pause condemns nobody. On waking it therefore trusts owners that have been silent for 10 s, until that clock has counted 3 s. That file is the same on `8058d53`, whose run passed.
Since `a4812e6`, a leader that stood still for over 2 s shows a stall until it has heard from its whole crew. A simulated story reproduces the fault without that, and passes with it.
The 256-node run, repeated on that commit with the same arguments, broke no rule. So did the [later runs on separate machines](#separate-machines-again).

### A version removed before its export returned

The machine with the coordinator and etcd's leader was paused for 8 s, while one of its nodes was delaying a shard of an export of version 4.

| Seconds | Event |
|---|---|
| −7.89 | The export begins. Its delay of 8 s starts 0.1 s later. |
| 0 to 7.0 | No node leads, and the job's record is written at least once |
| 7.04 to 7.87 | Under a new leader, three nodes remove version 4 |
| 8.01 | The paused node wakes, and its delay ends |
| 8.35 | The export returns version 4, and passes the rules on exports |

Probably the export gave up on the paused node, read another copy, released its hold, and then waited to tell the paused leader. The rule would then be wrong, since it takes every delay within
the call for one that the export still waits on. This is not proven: the record says whether a job has holds, but not on which versions, so a hold that was lost early is not ruled out. [The case was later staged](#when-an-export-is-done-with-its-version).

## When an export is done with its version

That record is gone, so the case was staged. The record now has each revision's holds and kept versions. Each export notes the revisions that it saw, the swaps that it
sent, and when its requests for the version began and ended.

On three machines, the coordinator's node kept an export waiting while three newer versions were saved. Then its machine was paused until the version had gone from the others. Of eight runs
on `d005fd9`, with the pause at different phases of the export's roll call, one broke the old rule:

| Seconds into the pause | Event |
|---|---|
| 4.39 | The export has given up on the paused node, and has its last file from another |
| 4.40 | It releases its hold, and the ledger drops the version |
| 4.41 | It nudges the leader. The seat still names the paused node. |
| 4.63 | Under a new leader, the version is removed |
| 5.27 | The paused node has woken, and ends a delay that nobody waits for |
| 5.43 | The nudge has ended, and the export returns the right version |

In the other seven, the last file came at 5.1 to 6.2 s, the nudge went to the new leader, and the export returned before the removal. No hold was lost in any. So **the old rule was wrong**: it took
every delay that began and ended within an export's call for one that the export waited on. The run on separate machines has the same shape, though its own record cannot be asked.

`test_holds.py` stages that order without a race: a switch keeps the export from returning after its release, as the nudge did. The old rule fails on its record too.

Only shortening the old rule's window would have trusted the export to release at the right time. So there are four rules, in `checker/holds.py`:

| Rule | Requires | Forgeries |
|---|---|---|
| "An export holds its version" | Before its first request, the ledger has its own hold on that version, unless it is the last version of a job that has succeeded | No hold; a hold on another version; a request before the hold |
| "An export lets go only when it has its files" | Its release is sent after its last request for the version has ended | A release before the last file |
| "A hold ends only by its own export" | The revision without the hold replaced the one that the export's release was sent against. Or it is a restart or a delete, or the export has ended and began ten minutes ago. | Dropped by another writer; lost before the release; expired under a live export |
| "Cleanup spares a version that is being exported" | Until the release, or the return if there is none, the ledger keeps the version and no node removes any undamaged file of it | A folder or one file removed, also under an export that fails or needs no hold; a held version that the ledger drops |

They allow one thing that the old rule did not: a removal after the export's own release, once its requests have ended. Otherwise they are stricter. They apply to every export, and not only to delayed ones, and to single
files and the ledger as well as folders. A restart or a delete excuses only what follows it in the ledger; before, any earlier call for one excused the whole job.

"Exports during cleanup", which a long run must meet, now counts an export only if two newer versions were saved before its last request ended.

## Three gaps closed

Each change only adds to what the checker rejects.

| Gap | Now | Shown by |
|---|---|---|
| A node killed while a trap had it paused left no fault | It records the fault before it stops, and its waking afterwards. Without a waking, the fault counts as a death. "Nothing is saved while a shard is unreachable" now covers deaths too, for the epochs that the node had served. | `an_owner_is_killed_while_a_trap_has_it_paused`; a made-up record; a forged commit with dead owners |
| A `status` call begun within the 5 s could say `running` after them | An answer counts by when it arrived, with or without an outage | A made-up record with answers at 4.9 and 5.1 s |
| A cold Poisson fit by `elastic` with private rows, the default, did not have to settle | Its last pass with momentum must end an unbroken run of 10 in the kept history, each with every block | Two forgeries: no such passes, and nine. A scenario kills an owner and the coordinator among them. |

The second makes a slow client count against the product: an answer that was true when it was read breaks the rule if it arrives after the 5 s. That is what its user would see.
A warm start with private rows still need not settle, since the record does not say how much it gained.

## A running job that rightly rested

`failures_under_another_job_cost_a_queued_one_no_place` failed once, on a busy host. It kills nodes under a braked job until a queued one is in its tenth epoch, and after each kill waits for the braked job to run again.
One kill cost that job two epochs: the restarted node refused a request, and 0.15 s later was reported lost. So it reached ten epochs without a version, rested, and let the next job pass, as the promises say.
The test had left no room for that, and waited for a job that was now behind another braked one.

Now a second braked job takes over after the fifth epoch, and the test also asserts that the queued job has had no turn. It still reaches its tenth epoch, and the rule is unchanged. With the fix of `ee526e2` taken out, the new
test breaks "jobs start in order".

With all these changes, a run of 16 nodes (seed 3101, `--seconds 120 --stall-limit 5`, on six vCPUs) broke no rule. It checked 216 holds and recomputed 105 losses, and stalls showed within 2.8 s.
No job that converged in it was one that must settle.

## A second reading of both replacements

The reader wrote neither the product nor the changes, and agreed that the old rule on cleanup was wrong. Five bugs were planted in copies of the product: no hold, an early release, a hold that expires at once, and
a ledger or a sweep that ignores holds. The old rule and the new ones each caught all five. But the new ones were laxer in two places, both now closed:

- They took the ledger's word for a restart or a delete, where the old rule wanted a client's call. Two forgeries, of a job that restarts or deletes itself under an export, broke the old rule and no new one. Now both are needed.
- "Exports during cleanup" counted exports that nobody had delayed: one, in a record without any delay. Now it needs the old condition as well as the new.

The old queue test was wrong too, since nothing promises that a kill costs one epoch, and the job that was passed had had its turn. With the fix of `ee526e2` taken out, the new test failed again. But the old one had also shown
that a running job keeps its turn through nine failures, and the new one shows about five. `tests/simulation/test_queue.py` now pins that count. It found the promise's wording off: a job first rests on entering its tenth
epoch without a version, which is after its ninth failure, or its tenth if it has a version. The page said after ten and one more. `a1b0087` only tightens.

## Separate machines again

The scripts that inject the faults were written anew, so these runs share the failed run's seed and kinds of fault, but not its timing. They add kills between the parts of an exchange and at a commit,
and corrupt files. A power loss now also counts as its nodes' death, so a quick restart excuses nothing. Two faults of the failed run needed the coordinator on a ledger host. The heir is the last node
in the spread, so that host got five nodes and another machine three. Then a coordinator elsewhere was killed shortly before each of those faults.

Each row is one run. The first two were rehearsals of the scripts, and too short to meet every loss.

| Cluster | Commit | Seconds of faults | Jobs | Reads replayed | Versions recomputed | Slowest stall | Broken |
|---|---|---|---|---|---|---|---|
| 8 nodes on 2 vCPUs of one host | `d005fd9` | 100 | | | | 5.8 s | "A stall shows within 5 s" (below); coverage; both rules on replaced copies, in an audit under a minute after a corruption |
| 6 nodes on 3 separate one-core machines | `56cafaa` | 160 | | | | 2.6 s; 13.5 s around a ledger outage of 10.9 s | Coverage |
| 40 nodes on 10 separate machines; seed 2604 | `a5e18ea` | 570 | 29 | 534,135 | 209 | 4.14 s; 9.9 to 11.3 s in four outages of 9.8 to 10.5 s | None, also by the checker of `8fe5d30` |
| The same | `8fe5d30` | 570 | 21 | 538,611 | 234 | 4.56 s; 9.9 to 11.8 s in four outages of 9.8 to 11.4 s | None |
| 256 nodes on 20 vCPUs, at a load average of about 75; seed 2603 | `8fe5d30` | 470 | 12 | 1,607,299 | 142 | 2.91 s | None |

In the three full runs, every loss and method recovered. Each run on 40 nodes had 16 recoveries of a settling Poisson fit, and the run on 256 nodes had 2, but no job that converged in it was one that must settle.
The machines' records agreed on the time within 0.04 s.

A fault can miss its aim, so the records were searched for what each one met.

| Case | On `a5e18ea` | On `8fe5d30` |
|---|---|---|
| Two ledger hosts are paused, and the coordinator's wakes 8 s before the one with owners | Twice in three tries. No answer said `running` in the old epoch. | Three times, with the same result |
| The machine with the coordinator and etcd's leader is paused while it delays an export | Once in two tries, with two exports | Never. Both pauses met exports that another machine delayed. |
| The coordinator's machine loses power | Only with all the others | Once. The fault was moved earlier for this, which is the one change to the plan. |
| An owner is killed while two disks are slow | Once | Once |
| Nine disks are full | All nine refused writes | The same, and the ledger had no majority for 5.5 s |

### A queued job's status hid a stall

In the first rehearsal the coordinator was paused for 6 s, with one job running and one queued. Both readers were asking about the queued job, and the running job's analyst was exporting.

| Seconds | Event |
|---|---|
| −0.09 to 0.20 | Three calls ask for the queued job's status. They return at 4.02, 6.04 and 6.06. |
| 4.12 | The first call about the running job begins. It says `stalled` at 6.03. |
| 4.85 | A new coordinator writes the stall |

This was finding 2 again, where its fix had not reached: for a queued job, `status` waited out up to three timeouts of 2 s. It passes whenever some other client is asking about the running job, as it did on `a5e18ea`.
`0731e72` mends it, with a simulated test.

### How long a coordinator's replacement takes

No rule times this. From the fault to the next epoch, over both runs on 40 nodes:

| The coordinator | Seconds |
|---|---|
| Was killed | 1.7 to 2.4 seven times, and 3.3 once |
| Was killed about 5 s after the mending of a ledger host's slow disk | 6.1 in both runs. The restarted node took the seat again. |
| Lost power | 5.3 |
| Was paused, while the heir was a node that had just been deposed | 6.6 and 6.7 |

By reading: a killed node is restarted so soon that its followers are refused, and do not find it gone. They then add four times the ledger's slowest recent answer to its lease. The promises said 2 s for a death, and now name these cases.

### A silent coordinator that owns no shard

The rules on stalls pass over a silent node that owns no shard. On `8fe5d30` that left out a pause and a kill of the coordinator. Read from the record, those stalls showed after 2.58 and 0.19 s. The rules are unchanged.

## Checks for the search and the one route

The rules on settling counted passes, and went with that stage. Counting the new route's steps would prove nothing, since it ends by a measure. There were three ways to judge its end.

| Way | Catches | Misses | Built |
|---|---|---|---|
| Read the controller's memory in the manifest | A verdict without its stage | Any fault of the controller | No |
| Work out the pace again from the workers' reports, following the last step back through its epochs | A rest that a recovery invented or cut short; a refit without some block | Wrong gauges; the test on groups of slices | Yes, for every loss |
| Take 30 multiplicative passes on the export, in float64 | Whatever left the fit short | Other losses; a saddle | Yes, for Poisson. They gained 0.07 to 0.11% in four fits, where 1% is allowed. |

The second accepts any window of the last rounds, so it does not repeat the product's choice of one. The third takes 0.3 s a fit, and is cached for the forgeries.

The old scenario struck one job twice. A fit now loses its momentum in a recovery and may rest before it has any again, so each victim gets a job of its own. Four searchers can agree in one
generation, so the scenario of the search uses two, which need three.

### Replacements that were laxer

| Change | What it let pass | Now |
|---|---|---|
| A cancelled job may keep three versions | Any three | The two latest and the best, by name |
| A repeated version need not follow fresh exchanges | A repeat of any version, declared converged | It must be the best, and follow a rest and a refit |
| An epoch may start from any earlier epoch's step | A step of a run that the user had restarted; a version with private rows that were never refitted, if their block had not exchanged | Neither |
| An idle leader may have 17 tasks | One leaked task, where the ledger has no witnesses | 16 there |

The other changes to the fault tests and the simulator since the first release follow a changed promise or a renamed part, and are as strict. The eight rare seeds in `test_seeds.py` draw their faults
from the list of messages, which has changed, so they need no longer tell the stories that name them.

### A forgery that missed

`a_sweep_during_the_export_of_a_final_version` put a removal just before the end of the job's last export. That is usually the export of the final version. But a background export that began earlier, held
its version and has let it go can end later, and a removal after its release is allowed. Moving one such export's end by hand reproduced the miss. The rule was right, and the forgery now picks an export without a hold.

### Waiting for what could be made again

Simulator seed 201186 stalled for good: one holder of a model of the search had bad sectors, and the other was cut off. An unreadable copy is kept and listed if it is the last, which is right for a version.
But the search took it for present, and never began again. Blocks had the same fault. The inventory now names such files. The search does without them, and so does a block whose input every machine sees.
Other input may be gone for good, so there the job still retries the copy.

### The first long runs

| Run | Outcome |
|---|---|
| 256 nodes on 3 vCPUs | Leaders kept changing, and 163 nodes had joined after 150 s. Ended. On 6 vCPUs all joined within a minute. |
| 256 nodes on 6 vCPUs, seed 3301, ended after 8 minutes | 151,648 reads replayed, with 3,220 sums at relays, 4 epochs resumed from memory, 3 searches resumed and a job of two ranks. No rule broke but the one on coverage. The coordinator was lost several times without a fault, mostly beside the search's 32 trials. |
| 16 nodes with `--rows`, seed 3302 | 75,702 reads. Two faults of the checker, below. With those mended, the same record broke no rule. |
| 8 nodes with `--local`, seed 3303, held to 330 s | One loss had yet to recover. Private rows were refitted in an epoch that ended before all its workers began, and the next epoch rightly kept them. The checker passed over such an epoch, and now reads it. |

The new rule on the search's winner did not know that gamma and Rayleigh fits have no search.

Reads of one Poisson and one Gaussian fit missed the replay's 1e-6, in columns that had nearly cancelled: by up to 1e-4 of such a column, and under 3e-9 of its mode's largest. Relays hand parts on in their own order.
Reversing the order of the parts broke the same tolerance in 3 of that Gaussian fit's 72 merges. It did so in none of the Poisson fit's, where the miss was 1.3e-6 after 34 steps. Copying the relays' order into the replay would have
tied the checker to the routing. So a job with relays is allowed one float32 rounding of the largest column more.

Simulator seed 210063 ran out of its 180 s while it made steady progress: 105 s of hung reads, then 14 generations of 4 s. A simulated trial takes one of the job's periods, and the limit was set before
there was a search. It now grows by one period for each generation that is written.

### A second check

Each ran once on `eb1e84a`, side by side on one host. Both long runs had `--gap 3 --seed 2`, and every loss and method recovered.

| Run | Faults | Reads replayed | Losses recomputed | Slowest stall | Broken |
|---|---|---|---|---|---|
| 16 nodes with `--rows`, 12 vCPUs | 34, of 24 kinds | 155,562 | 146 | 4.0 s | "A fit converges only at rest", in 1 of 28 |
| 8 nodes with `--local`, 8 vCPUs | 38, of 18 kinds | 79,480 | 132 | 4.1 s | None |
| Simulator seeds 300000 to 309999 | | | | | Three seeds |

| Case | Cause | Fix |
|---|---|---|
| Not at rest | A Poisson fit converged after 8.8 passes, at 2.1 times the limit on its pace. That is within the range where the pace was extrapolated. | `dcf3757` requires the measured pace. The long run was not repeated on it. |
| Seed 308397 | A holder of a search's model was wiped after it acknowledged, and still counted. Only versions and dictionaries had their holders confirmed. | A generation confirms its holders too. |
| Seed 303129 | A block's last copy was unreadable. The job retried it for good, although its uploaded input had sound copies. | Uploads that can be read count as input to rebuild from. |
| Seed 301114 | The job ran out of time while it made progress. A returning machine gets no work or copies during a search, so three ranks' 57 generations had two machines, one with a slow disk. Given more time, it converged 12 s later. | Since [fixed](simulator.md#pinned-seeds-go-stale). The limit is unchanged. |

With the two fixes, the simulator's suite and seeds 310000 to 313999 passed. Not covered: separate machines, real power loss, and more than 16 nodes, so also the coordinator without a block.

The replaced tests were read again too.

| Replacement | Finding |
|---|---|
| The resting job's set-up waited for `Open` | Laxer. The tenth epoch survived, so the job never rested, and all 10 cases passed with `51ea8da` undone. That epoch is now killed too, and one case fails with the bug. Before the faster takeover, all 5 did. |
| Three fits a seed at most | The nine fits were too many for a fixed limit: seed 1054 was making progress. But only the first job could still have several ranks. Now any can. No seed has two such jobs. |
| A Gaussian optimum is polished before it is compared | Convergence never promised cells to 1e-3, and they moved by 4e-3. But nothing tied the reference to the fit. Its squared error must now agree to 1e-4. |
| A period more for each generation; one rounding more with relays | Both old limits were wrong. Each allowance is bounded, and only for its cause. |

### The first release's last runs

Simulator seeds 0 to 99,999 ran on `a44b1b9`, with 125,700 checked exports, in 6.9 core-hours. None failed.

The 10 separate machines of the run on `8fe5d30` met these faults in 570 s. An eleventh machine ran the clients, and timed each machine's silence by UDP echoes.

| Kind | Faults |
|---|---|
| Power loss | One machine, the coordinator's, and all |
| Kills | Owners, also between the parts of an exchange; the coordinator, also at a commit |
| Pauses | An owner, the coordinator or etcd's leader for 8 s; the machine with both of the last two, during delayed exports; a machine for 30 s; two ledger hosts together, of which the coordinator's woke first |
| Network | One machine cut off, and three; a one-way cut in each direction; a cut between two machines alone |
| Clocks | A day ahead, and an hour behind |
| Disks | Slow, full (one, and nine), old, wiped and corrupt; all but the last under etcd too |

## The tree, and jobs side by side

The long form now kills, pauses and cuts off inner nodes, partitions the cluster, and runs several jobs at once. With fresh simulator seeds it found these.

| Found by | What | Outcome |
|---|---|---|
| Seed 710209 | A leader that nobody could reach had its callers set aside one by one | Mended |
| Seed 712104 | A broken link of the tree cost every call a timeout, and was never reported | Mended |
| Seed 714630 | A deposed leader's answer to a sweep was kept for ever | Mended |
| Seed 731108 | A repair counted the damaged copy that it had just caused to be deleted | Mended |
| The long form | A generation began before the last was in the ledger; a job out of time skipped its final refit | Both undone |
| A queue scenario | After a takeover, waiting jobs took the places of running ones | Mended |
| The long form on 40 nodes | With a whole machine paused, only its speaker was suspected. Jobs on its other nodes said `running` for all 8 s. | Mended. `--rows` had not shown it in any run. |

The last pass, on 5f02128, had nine long runs of 8 to 40 nodes side by side, at a load average of 115, with 250 faults and 539 jobs. Three runs failed, and one of 2,000 simulator seeds. [All but the checker's error are mended](cheaper-failures.md).

| Run | Failure | Cause |
|---|---|---|
| `--nodes 40 --blocks 12 --analysts 3 --seed 7402 --share 0 2` | Two stalls showed after 5.6 and 5.7 s | The leader's machine was paused with its etcd member. The ledger said `stalled` after 4.1 s, but the clients' calls were still waiting. |
| The same with `--seed 7607 --share 1 2` | A job in its search said `running` for 5.5 s | The leader suspected the node after 4 s. Probably the job's write waited on the paused etcd member. |
| `--nodes 16 --blocks 4 --seed 7605 --share 1 2` | A job stalled within 5 s of another job's fault | The checker's error: the job's own machine was killed, which was noted 0.03 s after the stall. |
| Simulator seed 1000760421 | A job had not ended 180 s after the faults | Reads had hung on all machines, so it was tried only once a minute. It resumed 17 s before the limit, and sent a read to the one machine whose mount still hung. |

Earlier long runs, before the tree:

| Cluster | Faults | Losses recomputed | Slowest stall to show |
|---|---|---|---|
| 16 nodes on 12 vCPUs, `--rows --seed 2`. One fit of 28 converged before it was at rest. | 34 | 146 | 4.0 s |
| 8 local nodes on 8 vCPUs, `--local --seed 2` | 38 | 132 | 4.1 s |
| 256 nodes on 6 vCPUs, `--seed 3301`, ended after 8 minutes with no audit | 16 of 24 kinds | 8 | 4.1 s |

## Shorter fits, spare nodes and sums in the tree

Fits became short, and a recovery keeps more. Most of what that broke was in the tests.

| What failed | Cause | Change |
|---|---|---|
| Seed 7605, above | A fault had one time, taken after the machine's last process had ended | It has two. Blame counts from before the signal; "nothing is saved" and the 5 s count from after it, as before. |
| The momentum scenario tried up to six seeds | The search sees all of a small tensor, and left training almost nothing | Its search sees 2,000 entries, and the version is saved on cue. One seed serves all four cases. |
| "From a standstill" | An epoch now keeps the momentum | It must have momentum if, and only if, the step that it resumes from led to a plan with some. |
| A run with `--objects`, seed 8002, on coverage alone | None of 16 warm fits, most of 1 to 5 s, was struck after a version | The long form delays their exchanges by 1 s. |
| Two scenarios waited for ever | A fit of three steps saves only its last version | A held job saves at its first step. |
| A clients-only record, on "only the last version converged" | Without the ledger, a smaller rank's last version looked early | The clients' lists of versions stand in. That is laxer than with a ledger, since they may miss one. |
| 256 nodes, seed 8003, on `2e7d6ce`: 4,189 reads and one recovery differed from the replay | See below | The replay adds in the relays' order. |

The reads were of 7 steps in 4 jobs, and off by 1.1 to 1.5e-6 where 1e-6 was allowed. Later steps agreed again, and the errors of all steps formed one smooth distribution with a median of 0.4 of the limit.
So this was the rounding of 256 float32 terms in another order. An earlier round had met it, and widened the limit so as not to tie the checker to the routing.
Widening it again would have made it depend on the number of nodes. But the record already says where each part was staged, so the replay now groups parts by that. Those four jobs then matched to the bit,
the whole record broke no rule, and the extra allowance is gone. The cost is that a change to the order of sums must be followed here.
The first version called the product's `combine`, and a second reader showed that it so mirrored a bug there. It now adds a relay's parts itself.

The long form never reached spare nodes, since every job was given a grid, nor object storage. Now some jobs choose their own grid, and `--objects` exists. Its `seen:` line counts both, and ranks that were searched side by side.

These runs followed, once each with a new seed, `--gap 2` and `--stall-limit 5`. None broke a rule. `6dcba62` has the `src/` of the run that failed above, and `d913a17` the final one, `bba42e1`'s.

| Commit | Options | Jobs | Reads replayed | Losses recomputed | Stalls timed | Slowest |
|---|---|---|---|---|---|---|
| `6dcba62` | `--nodes 256 --seed 8004` | 72 | 1,592,406 | 129 | 52 | 3.6 s |
| `6dcba62` | `--nodes 8 --objects --seed 8005`, with 104 exports to objects | 62 | 81,037 | 147 | 47 | 3.6 s |
| `6dcba62` | `--nodes 16 --rows --seed 8006` | 64 | 105,075 | 142 | 46 | 3.5 s |
| `6dcba62` | `--nodes 8 --local --seed 8007` | 82 | 109,356 | 191 | 43 | 3.6 s |
| `6dcba62` | `--nodes 12 --machines 12 --blocks 4 --seed 8008` | 86 | 59,533 | 210 | 34 | 3.7 s |
| `6dcba62` | `--nodes 40 --blocks 12 --analysts 3 --seed 8009` | 102 | 114,831 | 222 | 25 | 2.8 s |
| `211d1e6` | `--nodes 64 --seed 8010` | 60 | 347,093 | 126 | 51 | 3.6 s |
| `ead0447` | `--nodes 256 --seed 8011`, at load averages near 170 | 27 | 906,801 | 58 | 60 | 4.1 s |
| `d913a17` | `--nodes 16 --rows --seed 8012`, beside it | 71 | 124,958 | 145 | 55 | 3.6 s |
| `d913a17` | `--nodes 8 --local --seed 8013`, beside it | 62 | 78,422 | 162 | 48 | 3.7 s |

The 256 nodes were not run again after the last two fixes, which simulator seeds had called for: to a coordinator's reading of an unanswered write, and to a hung listing.

### Separate machines, and 102,400 seeds

Ten machines of four nodes ran one plan of 340 s twice, with other workloads: on 56fd816 (123 losses recomputed) and on d913a17 (188). Neither broke any of the 60 rules applied.
The plan has power losses of one machine and of all, an old and an empty ledger disk, partitions both ways and one way, pauses of two ledger hosts, a full disk and a clock a day ahead.

The seeds ran on d913a17, 200 on each of 512 machines, a third of them from 1,000,000,000 up. These 11 failed. They are **open**, and their causes are not known.

| Seeds | Failure |
|---|---|
| 5015617 | An internal error: `GetPackedExcerpt` asked a node for a block that it did not hold |
| 1005004791, 1005072591 | A job was still `queued`, or `running`, when the time after the faults was up |
| 1005029283, 1005062997 | A job was still `stalled`: waiting for a machine that may hold input, or on a cut |
| 5024652, 5031953, 1005059958, 1005062325, 1005069418, 1005091027 | An idle node has a task left over. In the two that we read it is `Wires._serve`. |

Every large run has found something: 5 of 30,000 seeds on 3c045e6, and 1 of 19,200 on a80cc68. Those six were mended.

## The release that only mends

[The manual](../docs/testing.md#results) has the last three long runs. Seed 7102 had [broken one rule](bugs/a-fit-converged-on-a-rising-loss-after-a-recovery.md) before its fix. One line of the source changed after those runs, for [an export's janitor](bugs/an-outage-left-an-exports-uploads-open.md).

About 108,000 fresh simulator seeds ran since `b34adea`, from both ranges. Of the last 56,000, two failed: [7325763](bugs/a-lost-greeting-hid-a-cut.md) and [1073014104](bugs/a-mended-listing-was-noticed-late.md). The last 6,000 ran at `2cc25bb`, and none failed.

Under faults, long-lived clients sometimes print a traceback from uvloop, "Fatal error on SSL protocol", for a connection that has just closed. Three runs showed it, and no rule broke with it. It has not been reproduced by itself, or traced.

## Further second readings

By a model that did not make these changes:

- The simulator's rule of one large job at a time now allows one with priority and one without, and passes over drops and erasures. That is looser, and follows the changed promise. For jobs without priority it is as strict.
- For a dataset's fit, the rule on `loaded` is skipped whole. Its blocks rightly have no copies, but the copies of its labels and warm start then go unchecked too.
- The earlier changes to `tests/simulation/links.py`, `test_https.py` (8 turns, not 12) and `test_what_changed.py` weakened no assertion.
- `three_leave_a_result` now delays `Get` as well as `Copy`, with and without its planted bug, so it is stricter. The helpers that read a dataset's notes now read its sample too.
- `test_estimated_passes_gain_what_real_ones_do` got a new measure after it had failed. It is stricter on the shared rows, which are what an estimate moves. It no longer demands that an estimate make up for a real pass's visit to the riders' rows, and by the old measure it gains only 0.3 to 0.5 as much. The audits of warm weeks cover that.
- Two cases of `test_expected.py` went with the refusals that they tested. Tests of the right answers replace them.

## Datasets and zones on real processes

All runs had `--nodes 6 --machines 6 --zones 3 --datasets`, on cores that also ran other tests (three, and twelve for the last), and no `--stall-limit`.

| Commit | Options | Faults | Changes checked | Datasets' fits | Files in two zones | Reads replayed | Slowest stall to show |
|---|---|---|---|---|---|---|---|
| `1fa76b1` | `--analysts 1 --seconds 480 --most-seconds 500 --seed 5001` | 46 | 78 | 26 | 1,647 | 36,539 | 3.5 s |
| `c4f8e56`, with the line that gives the election its bookmark | `--analysts 2 --seconds 600 --most-seconds 780 --seed 5002` | 59 | 79 | 26 | 2,424 | 58,436 | 3.6 s |
| `ac45ecaa` | `--seconds 600 --seed 4101` | 63 | 67 | Not noted | Not noted | 104,628 | 3.6 s |

The second and third broke no rule. The first broke only "the run covers every case", twice, by our choice of options. One analyst submits no job beside another, and the time was up before a negative-binomial job had been exported after a recovery.

## How to run them on separate machines

To run them on separate machines, set the same `OPENBLAS_CORETYPE` on all:

1. Start each machine with `python -m tests.faults.machine run` in place of `elastic-cp node`.
2. Start the clients with `python -m tests.faults --out DIR --nodes N --cluster FILE --data FOLDER`.
3. Inject faults by any means. Note each with `tests.faults.machine fault`, and each loss of the ledger's majority with `tests.faults.machine outage`.
4. Three minutes after the last fault, run `tests.faults.machine audit` on each machine.
5. Copy all records into `DIR/record`, and check them with `--check --clock-error 0.1 --stall-limit 5`.

## The runs that the manual used to cite

These single runs, at `2cc25bb` with `--stall-limit 5` on 32 shared vCPUs, broke no rule:

| Options | Reads replayed | Losses recomputed | Slowest stall to show |
|---|---|---|---|
| `--nodes 256 --seconds 300 --gap 2 --seed 9256` | 1,317,282 | 130 | 3.5 s |
| `--nodes 16 --seconds 200 --seed 7102` | 194,008 | 175 | 3.6 s |
| `--nodes 8 --objects --seconds 240 --gap 2 --seed 9008` | 66,705 | 109 | 3.5 s |

That commit had no datasets or zones. A run of 10 minutes at `ac45ecaa` with `--nodes 6 --machines 6 --zones 3 --datasets` checked 67 changes under 63 faults, and broke no rule.

At `cf3089e3`, 20,000 fresh simulator seeds ran with all that production runs, half with datasets and half with zones. Two failed, both from [one bug](bugs/a-cancelled-add-kept-its-upload.md) that is now fixed.
