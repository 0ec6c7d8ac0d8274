# `cluster resume` set the sound logs aside for an heir that could not start

Status: fixed. Cases: operator-2a, operator-2b.

Found by independent testing of the operator's tools (model-run). With a damaged database on the host that had the longest log, all three hosts waited, `status` advised `resume`, and every job was lost.
A learner that won a tie did the same: etcd ended with `removed all voters`.

**Cause.** The heir was chosen by the end of its log alone, and the others gave up theirs before it had run.

**Fix.** `etcd_database.py` reads the database before etcd starts, and a host with a flaw neither votes nor counts as the newest. Three failures of etcd are a flaw too, for damage that the reader cannot see.
`succession.py` has the heir halt the others, run etcd on a copy where no client finds it, and only then take the copy. The others set their logs aside when they see it serve.
An heir that fails its trial steps back for 30 s, and the next is ordered. A voter wins a tie, and a learner can be the heir, by an entry that promotes it: it may hold the only log, or have been promoted without knowing.
A log that is set aside gets a new name, and never replaces an earlier one.

**Tests.** `tests/cluster/test_ledger_disks.py`: `sound_members_start_without_the_longest_log...`, `resume_passes_over_an_heir...`, `the_ledger_resumes_from_a_learner...`, `a_log_that_was_set_aside...`.

**Wrong turns.** At first the heir asked every host at each of its checks, and each silent one cost 3 s: the test with a paused host took 70 s. It now asks only those that it halted, and no group too small to serve is probed (36 s).
On paper, a failing member that kept its vote could fill the one place that is allowed for a lagging log, and block the sound pair for ever. So it gives up its vote when all hosts answer.

**Cost.** The heir needs room for a copy of `etcd/`, and `resume` one more start of etcd. Old logs pile up until the operator deletes them. `resume` asks for `--lose-history` in more cases: a host with an empty disk no longer vouches for an absent one.
