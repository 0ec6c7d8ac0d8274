# The simulator, and what it found

When the simulator was started, the protocol ran a clean job and none of its failure paths had ever run.

## Design

**Ports, not state machines.** The protocol is coroutines over a `Host`, so the simulator supplies the host and the event loop.
Each process has a loop of its own on one scheduler. Pausing a process is then a flag, killing it cancels its tasks, and its clock
can run at its own rate. Every message passes through the production codec.

**Exactly-once on numbers.** A plain count of exchanges cannot tell a lost exchange plus a doubled one from none, nor an exchange
of an abandoned epoch from its replacement with the same sequence number. So each exchange draws a serial that no other has, and
adds `serial - what it read` to its block's column. The checker keeps the tree of serials. From any row it can then read off the
block's last exchange and all its ancestors, which also gives P1: each version must descend from the one before.

**What "durable on two machines" means at a commit.** A disk can be destroyed between the last confirmation and the swap, and no
protocol can prevent that. The checker asks for one moment at which all of the version's files were on two machines. Without the
`Confirm` round that fails, in `test_acknowledgements_that_outlive_a_restart`.

**Cost.** A seed takes 0.2 to 0.3 core-seconds for some 25 simulated seconds; the aim was 0.1 to 0.2. The profile is flat
(scheduling, the codec, task creation), and reading the input is cached, so we left it.

## A wrong guess: that faults which heal are enough

With faults that all end, the first 400 seeds found no broken promise and two gaps in repair. Waiting cures nearly any mistake in
liveness. We then let one machine stay faulty and demanded progress without it: 16 of the next 1,000 seeds failed. Most of the
table comes from that mode. No seed has broken P1 to P4 as the checkers state them; every bug cost progress, copies, disk or a
node.

| Bug | Found by | Fix |
|---|---|---|
| Uploads kept only their first two holders, also when those were drained | Check of copies | Repair works on every file that the record keeps |
| A copy that went missing with no change of nodes (a failed third copy, a damaged file deleted) was never replaced | Check of copies | An audit every two minutes |
| Listing insisted on a drained or set-aside node. Its death ends no epoch, so the job stayed `queued` for ever | Random seeds | Nodes outside the crew get one try |
| A leader that kept crashing took its own seat back at once, and each time ended the epoch | Lasting crash loop | It waits twice as long as the others. A whole cluster's restart now takes 1.25 s more |
| A leader that heard everyone and reached nobody set all others aside and stayed | Lasting one-way cut | The leader judges cuts, may blame itself, and then gives way |
| An old cut ended each new epoch at once: 918 epochs in 205 s | The same | An epoch ends for a cut only if a different crew can be had |
| Our first fix counted cuts by node, so a leader blamed itself for one unreachable machine with two nodes, and so did each successor | Lasting cut, 1 seed of 1,200 | Count machines |
| A leader that lost its peers one by one never blamed itself | Lasting cut, 1 of 3,800 | Cuts count again once set-aside nodes are back in use |
| A first leader, cut off before anyone joined, heard "most" of its roster of one | Lasting isolation | It must hear two machines |
| With most nodes dead, every leader stepped down in turn | Reading | Not defending the seat no longer tells followers to take it |
| A leader that reached half of the nodes, but no holder of a job's files, stayed | 1 of 4,500 | The seat is open while every job is stalled |
| A burst of restarts doubled the time set aside at each one, to 10 minutes | Check of copies | It doubles only after a second chance |
| Saves stalled on a full disk although a node with room had come back | Lasting full disk, 1 of 3,800 | Change the crew |
| An I/O error in a listing ended the node, or counted as an internal error, three of which fail a job | Reading, then a new fault: 45 of 800 | Such a disk holds nothing and has no room |
| An upload lost after its check was reported as an internal error or as bad input | The same | Check it again before blaming the input |
| Every stalled job admitted the next, so a stall of the whole cluster started the whole queue at once | Reading, then a new check | `Turns`: a stalled job gives up its turn and must take it again |
| A file that was listed but unreadable raised ten epochs a second | Reading | The second such refusal is a stall |
| A version that an export held when its job ended was kept for ever | Reading | The export lets go of it |
| The wrong end of a cut was set aside, and then the right one, so the job ran only when their terms ended apart | Lasting cut, 1 of 8,000 | When all are back in use, those with fewer cuts than the worst are pardoned |
| One full disk refused a job as too large, if it was the last node of its host; so did disks that were all full for a moment | A stricter check, 12 of 17,000 | Disks with no room at all stall a job, so the check excuses no refusal |
| A write of `loading` was cancelled and landed anyway, so the `stalled` that followed was skipped as no change | 1 of about 15,000 | After a cancelled write, the next state is always written |
| Two nodes that were cut off passed the seat between them, since each was the first to look | Lasting cut, 4 of 100,000 | A deposed leader waits longer than the others for a minute |
| A leader could not reach the only holder of a job's files, which reached the leader and so never took its seat | Lasting cut, in the long run | While every job is stalled, a node that is set aside may take the seat |
| An upload, or a warm start, waited 10 minutes for a node that had just been paused | Reading: the check of progress passed over jobs that were uploading, and no longer does | Ask the leader meanwhile |

Two checks were themselves wrong, and were corrected in the first minutes. A job refused because every disk was full when it
began counted as a lack of progress; it was accepted for a time, until the refusal itself was removed (above).
A finished job's warm start counted as litter, though it is kept for the report.

## Are the random seeds sharp enough?

The planted bugs in the tests fire on every run. To measure the seeds, we removed one guard at a time and ran seeds 0 to 299.
At first, bad networks came only in short bursts, and about one message a seed was lost or repeated. Now three seeds in ten have a
bad network throughout, and as many a flaky ledger.

| Guard removed | Seeds that fail, bursts only | Now |
|---|---|---|
| A chunk is added once | 2 | 29 |
| Only a block's next exchange can be staged | 2 | 16 |
| Writes to the record are fenced by epoch | 7 | 8 |
| Nodes refuse other epochs | 6 | 8 |
| A worker reads as of its own step | 1 | 4 |
| A write's token is checked after a timeout | 0 | 3 |
| Holders confirm before the commit | 0 | 0 |

The last needs a disk to be destroyed silently within one save, so it has a named scenario.

## Faults that leave a node looking healthy

Seed 48455 had a node that reached the leader and no holder of its block. An unrelated change of timing made the seed pass while the
bug stayed, so a rare seed is a poor regression test, and this one has a named scenario instead. The pattern was that the leader acts
only on what heartbeats tell it. We read the protocol for other trouble that heartbeats do not carry, and added cuts that spare the
leader or the heartbeats, hung disks, bad sectors, a lost mount and larger clusters to a third of the seeds. 17 of the first 861 such
seeds failed, where 6 of 100,000 had before. Again none broke P1 to P4.

| Bug | Found by | Fix |
|---|---|---|
| Fetches were single attempts, so unreachable holders were not reported as cuts | Seed 48455 | When all have failed, insist on all at once, for four silences |
| The same for an owner that reached none of its keepers | Reading | The same, for saves |
| A machine that lost its mount failed the job as bad input | 8 of the 17 | Ask every machine what it sees, and read there |
| A hung disk held up a load or an upload | 5 of the 17 | Overdue work makes it a failed disk |
| An upload on a bad sector was given to the same reader for ever; such copies were never replaced | 4 of the 17 | A copy whose last read failed counts only if it is the last |
| A node with a failed disk never freed a job's memory, since the sweep began by listing the disk | Reading | Sweep without the listing |
| A drained leader that lost all others during a repair divided by zero | Reading | No usable node, no repair |
| The scrub's timer began again with each leader | Reading | The time is in each job's record |
| A stalled job raised its epoch every 5 s for ever | Reading | Below |

The choices:

- **Insisting has a limit**, because a holder may be outside the crew, and its death would then end no epoch. Repairs and exports do
  not insist: they have other nodes to turn to.
- **An unreadable copy is not deleted** as a corrupt one is. The error may pass, and the copy may be the last.
- **A hung disk and a slow one look alike**, and a fixed limit would make a slow disk fail every save. So the limit grows with the
  bytes, and doubles when overdue work ends after all. The cost is a false verdict now and then on a very slow disk.
- **After a lost mount the input is not listed again.** A new listing would leave out a file that only that machine had.
- **Backing off every stall** would have been simplest, but a disk that returns under a running node would then wait out the longest gap.
  Stalls that follow from the nodes and their files are watched with a listing every 5 s, and write nothing. The others (full disks
  during a load, unreadable files, missing input) can only be tried, and back off from 5 s to a minute. They still raise an epoch a
  minute, and their cure now takes up to a minute to show, where it took 5 s.

## Where it stands

Seeds 0 to 5,999 pass on commit b00fdba: 9,542 jobs, 7,681 exports checked, 1,375 core-seconds. In 28 cases a job stalled with
every copy of a file gone, and in 4 an export did; 42 jobs were refused because the disks were full.

With the wider mix, seeds 100,000 to 104,199 pass on commit ebe61a5, and the 3,600 multiples of three from 104,200 to 114,999 on e8ffb09.
The former include the seeds that found the bugs above.

## Known and left

- A client that dies while uploading leaves a `queued` job, which blocks nothing and has to be deleted.
- In an even split where both sides reach the ledger and neither hears half of the nodes, the seat keeps changing hands.
- Listing cannot wait for a machine that has never joined the roster, and takes files that are identical, times included, on all
  machines that answer for a shared folder.

## A machine that keeps crashing

Both nodes of one machine restart every 2.5 s, for ever. After ten fruitless epochs the job rests for 5 s and gives up its turn. The leader
takes that for "all jobs are stalled", and offers its seat to the nodes that it has set aside, which are the crashing ones. Each new leader
has forgotten who kept failing, so the round repeats.

The first guess was that the machine's two nodes passed the seat between them. Making nodes of the old leader's machine wait longer did not cure
it. Not counting a rest as a stall did, but of seeds 92,000 to 97,999 it broke 93918: there a node that reaches only the leader complains of one
peer at a time, the leader sets aside the wrong end each time, and only the change of leader ended that.

The two seeds differ in why a node was set aside. One that was blamed for a cut may be innocent and lead better. One that keeps being lost
cannot. So only the first kind is now offered the seat.

One seed in 100,000 (94689) had made this look rare. It is not, once a job has had ten fruitless epochs. We set that state up directly, on three
machines with 1, 2 or 4 nodes each, of which one machine restarts every 1 to 8 s:

| | Runs of 120 that had not ended after 300 s | The slowest |
|---|---|---|
| Before | 18 | Over 300 s |
| The seat is offered only after a cut | 0 | 38 s |
| And the old leader's machine waits one more lease | 0 | 39 s |

The first guess does pay where the crashing machine starts as the leader and its nodes restart out of step: a node that has just started looks at the
seat sooner than one that must first miss a heartbeat. With 2 and 4 nodes a machine, 100 runs each, the median job fell from 24 and 30 s to 19 and 22 s.
Both changes were kept. The second costs 1.25 s when no other machine can take the seat.

## A node that meets its cuts one at a time

With the seat no longer changing hands so readily, seed 13050 showed the weakness behind 93918. One node reached only the leader, in a job with one owner. It
complained of that owner alone, so each cut was a tie, and the tie went to the end that had been set aside before. That was always a healthy one. The leader set aside 15
owners in turn, and the job waited 170 s.

| Option | |
|---|---|
| In a tie, blame the caller | Wrong whenever a callee's firewall is at fault, and then as endless. Not tried. |
| Have both ends probe a few other nodes | The best evidence, but new messages and a new wait. Not built. |
| Remember for two minutes whom each end has had set aside (kept) | One wrong guess remains. The seed's faulty node is set aside at 30 s. |

The memory only breaks ties, and comes after the leader's own benefit of the doubt, so what is seen at once still decides.

## A crashing leader on a slow ledger

Of 89,000 seeds on `35b4d3f`, only 78862 failed. The leader crashed every 3.9 s, and won the seat back each time. The other nodes lengthen their lease by four of the ledger's slowest answers,
here about a second, and a node that has just started knows of none. Giving it the same allowance would depend on the few calls that it has made. It now waits a whole patience instead. A job needs a
second machine anyway, and that one takes the seat meanwhile, so this should cost nothing.

## Pinned seeds go stale

Ten rare seeds were kept as regression tests. Nine name a fix that can be taken out, and we took each out on `56597c8`: only 308397 still failed. We had
expected five to be stale, not eight. Any change of timing deals a seed another story, and the test goes on passing.

Searching for new seeds would have lasted until the next such change. So the stories are scripted in `test_rare_meetings.py`, and each test plays its story
twice, the second time with the bug put back, and demands the failure. All hold on eight seeds, of which two are run. 81016 and 82565 had one bug and share a story,
13050 already had `test_blame.py`, and 93918 is a plain scenario. The price is that a planted bug names private code, so a rewrite has to plant it anew.

Two stories did not reach their bugs at first, which only the second playing showed. A slow ledger cancels a write while it still reads, so the swap has to be
made to land late. And nodes that are kept from the ledger must watch the lease for a whole silence afterwards, so they may be late by a second, and not by six.

**Seed 301114.** A search ran on two machines, one with a slow disk, while a third came back and stayed unused. Each generation's models waited up to 17 s for that disk.

| Option | |
|---|---|
| Store the models beside the next generation | Its trials fetch their parents from those files, so it needs another path for them. Not built. |
| A new view whenever a node joins | Would end an epoch for each of hundreds of late machines, for no gain. Not built. |
| A new view when it would make more copies (kept) | Only from two machines to three. Samples and trials outlive the epoch. The seed, which failed at 237 s, is over at 114 s. |

**Uploads outside the view.** A block with only unreadable copies was rebuilt from uploads that any live node held, though only the view's nodes read. With the
holder drained the job stalled for want of the upload, and never tried the copies again. The question is now asked where readers are chosen.

**Seed 1003014232, on `a80cc68`.** A search's last write landed unanswered, the job was cancelled, and the coordinator read that record back as its own. It had no models, so owners
began a center without them. Later writes were fenced, so nothing wrong was stored. A record that another has ended now supersedes the writer (`test_search.py`).

**Seed 3700146, on `df0c8b9`.** On one host, a shared listing hung below a relay for a raised patience of 60 s. The refusal was sent again directly, and waited 60 s more. It now refuses at once
where a read still hangs, as a whole listing does (`test_hung_reads.py`). By our reading other reads that are refused on the tree can still wait twice, which costs only time.

## The ranges of seeds

Seeds 400,000,000 to 400,999,999 have all that production runs: measured speeds, summed exchanges and stops on notice. In seeds 300,000,000 to 300,999,999, with `--datasets`, the dataset has a filter. In seeds 100,000,000 to 100,999,999 a block holds only the rows that it touches, as with `--wide` in the long fault test. Add 500,000,000 to any kind for zones.
