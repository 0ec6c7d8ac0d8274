# Cluster promises and checks that had been loosened

At `b34adea` the history showed promises that had gained a limit, and tests that had been changed after they failed. This is a second reading of each (model-run), but for the 5 s for a stall.
"Right" means that the change stands, for the reason given.

## Documents

| What had been added | Outcome |
|---|---|
| No end while failures come faster than the work that cannot be divided | Right. Any system has a smallest piece of work that it keeps, and failures can come faster. The page names the four pieces. |
| No progress in an even split | Restored. Testers then counted 6 to 11 changes of leader for the stated four. One was a [miscount](bugs/an-even-split-changed-leaders-for-ever.md), which is mended and pinned by a test. The rest are sides that cannot work, and pass their turn on. |
| A paused writer holds up a local cluster | A [bug with its own entry](bugs/a-paused-writer-holds-up-a-local-cluster.md), which says where it stands. |
| The time with eight failures holds "once it is loaded" | Cannot be restored. Before `loaded`, a paused machine can have the only copy of its input, so the job takes as long as the pause. The page gives that run's 50.4 s too. Neither time was measured again. |
| The coordinator is replaced after "3 s or more. Later if ..." | Bounds are back, one for each case, and `test_takeover.py` holds the simulator to them. It took 2.5 to 2.9 s, and up to 8.0 s with all successors silent among 16. |
| An overloaded host can show short stalls | Right. A node that gets no processor for 3 s cannot be told from a paused one, whose stall must show within 5 s. |
| A stall clears within a minute of a mended disk or folder, where it had been 5 s | Restored for a disk that is emptied: the job now asks for the free room every 5 s, without an epoch (`test_stall_times.py`). Not for input. Only a new listing or reading shows that, which on every machine reads 156 KiB of every file, and on a hung mount loses a thread. |
| No notice of every change during the first read | [Mended](bugs/a-file-rewritten-during-the-first-read.md), but for a rewrite whose readers are all lost, which has an expected failure. |
| A ledger's restart needs all hosts or the operator's word | Right. A host cannot tell that its own disk is old, so any host that is away may be the only one to know a saved version. Witnesses were tried, and lost jobs in 5 of 5 runs. The [snapshot with memory](bugs/a-ledger-host-restored-with-its-memory-votes.md) has its own entry. |
| A job rests from its tenth fruitless epoch; a silent node gets 2 s and not 1.75 | Right. The first was the page's error by one. The second spares healthy nodes, and shows no stall later. `restart` [kept the count](bugs/a-restart-kept-its-fruitless-epochs.md), which is mended. |
| "`stalled` has taken up to 5.7 s" | Had been mended, and the sentence removed. |

## Tests

| What had been changed | Outcome |
|---|---|
| The simulator's 180 s grow with each generation of a search | Right: only work that the ledger shows as done earns time, so a hang earns none. With the allowance taken out, seeds 0 to 1,199 and the first 400 crowded ones all passed, so it hides nothing there. |
| A seed has three fits at most | The lost coverage is back: `test_many_fits.py` has three jobs of three ranks under random faults, within a fixed 180 s. |
| Ten pinned seeds were deleted | Right: 8 of 9 passed with their bugs put back. Each story in `test_rare_meetings.py` fails with its bug. The seeds that failed on `b34adea` are pinned as well. |
| A job may be passed until it is listed; "one job at a time" holds only for large jobs | Right. Both follow the queue's rules since jobs run side by side: a job's size, and so its line, is unknown until it is listed. The rule has no slack in time. |
| A version's last moment ends at the first sighting of a later revision | Right. Once anybody has seen a later revision, the version is no longer the latest, whenever its paused writer sees its own. |
| A fault has two times, and blame counts from the earlier | Right. A machine's first process can be missed before its last has ended. The rules that a fault makes stricter count from the later time, as before. |
| With only the clients' record, their lists of versions stand in for the ledger | Cannot be stricter: that record does not hold which version ended a rank. Runs with the nodes' records use the ledger. |
| An epoch need not start from a standstill | Right: recovery now keeps the momentum, and the rule requires it exactly where the record shows the plan. Where an epoch died before its plan was recorded, there is nothing to compare with. |
| The replay adds in the relays' order, and runs the product's `merge` | Right. Float32 sums depend on their order, and copying it kept the tolerance at 1e-6. The replay checks which parts enter which step. Losses are recomputed without the product's code. |
| Warm fits are delayed; a held job saves at once; 12 machines for 9; the momentum scenario searches a sample | Right. Fits had become too short or too well placed to meet their fault, and each run failed in its set-up or on coverage, not on a rule. Each change makes the fault land. The six seeds are one again. |
| The test of a harmless silence covers only loads | Restored: `a_harmless_silence_also_lengthens_the_short_wait_of_training`, with a control that must lose the node. |
| The test of a time limit got 3 / (1 - `REFIT_SHARE`) s | Right. A quarter of a limit is now kept for the last refit, so the trials must stop at the same 3 s as before, between the same two looks. |
| The queue scenario shares its failures between two jobs | Right. One job with all ten may rest and let others pass, as promised. The simulator pins that. |
| The cleanup rule allows for clocks, and for a removal after the export's release | Right. The old rule fired in a staged run whose export had its files and had let go. Both rules caught five planted bugs, and two gaps in the new one were closed. The first run's record is gone, so that run cannot be judged again. |
| No third copy is asked of a local cluster | Right: it is promised two. |
| The upgrade tests patch the old releases | Right. The patches only hold jobs running or queued, and have blocks stored; the releases' own code writes every file and record. |
| No expected failures; some skips | Open bugs now have strict expected failures. Each skip names a missing means: the history, `ip`, root, Linux, or a second core; one is an example that another test runs. |
| Much was never checked under faults | Still so in the suite, as [the list](checked-promises.md) says. One run on a local cluster with kills: a `poisson-log` fit of 1.8 billion cells verified to 1.3e-7 after three; `predictive_fit` was 0.173 after two and 0.172 without; `assign` had the same fit after one. A thousand nodes, large blocks and a real dead mount were not tried. |
