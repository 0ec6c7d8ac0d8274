# A disk from before a restore won a plain `resume`, and the jobs since the restore were lost

Status: fixed. The host's [record](../disk-ids.md) now keeps its lives through a wipe, which ends the part that is called open below.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** All hosts had been restored. Later one got its earlier disk back, while another was down. `status` advised `resume` without `--lose-history`, the old disk had the longest log, and a converged job was gone.

**Cause.** A disk counted as superseded only if most of *all* hosts had seen its host vote with another. With one of three silent that can never be, so the one witness was ignored.

**Fix.** While hosts are silent, one witness makes a disk *disputed*. It is then neither the heir, nor a witness that nothing is lost. One witness cannot make it superseded, because the disks on either side of a restore accuse each other alike. So both are disputed, nobody resumes, and `status` says to start the missing host or to stop the one whose disk is out of date.

**The first fix was short.** In the tester's script the third host then returned, and the ledger still waited: the superseded log had committed more entries than the others, which counted as history that they lack. What a superseded disk has committed no longer counts. It was already ignored while the others served.

**Test.** `tests/cluster/test_ledger_seats.py`: `a_disk_from_before_a_restore...` and `a_long_log_from_before_a_restore...`.

**Cost.** With an old disk on one host and another host down, the ledger waits for the operator.

**The second fix was short too.** Another independent tester (model-run) started the missing host empty, as `status` seemed to advise. All now answered, so the dispute ended, but an empty host is no witness, and the old disk won.
A disk is now disputed as long as any host has no log of this ledger. Looking for the same mistake showed a third host whose log knows neither side, as after a second restore of it alone.
So one witness also suffices if the two accuse each other, or if the accused has the longer log: a disk that is merely old does neither. `tests/cluster/test_lost_disks.py` has both.
The cost: one old disk beside one empty disk needs `resume --lose-history`, since two of three disks that voted are then gone.

**The dispute hid whom a host waits for.** A disputed disk's host logged only that it could not vote, so a fault test failed once in CI, when a third host had had a second to note the old host's new life.
A flawed member now names the silent hosts too. `an_old_disk_that_the_others_know_for_one...` stages that order for three and five hosts.

**A sound disk was disputed.** `a_host_that_missed_two_restarts...` failed once. Its files showed that a host had dropped its own lives when it joined anew, and that the only host which had heard of the first was away.
On its return that one accused the sound disk, so nobody could be the heir. A host now keeps its own lives when it sets its log aside. Test: `a_host_that_joins_anew_still_knows_its_own_lives`.

**So was a wiped host,** which heard of its earlier lives only a second after its member had started, when the one host that knew of the last could be away.
It now takes them from every host that answers, as it joins. Of three hosts both others must serve for that, so none is missed unless the ledger has resumed without one. Test: `a_wiped_host_learns_its_earlier_lives...`.

**Open.** The only host that had heard of the last life is away as the wiped one joins, and returns while the ledger is stopped. That takes five hosts, or a `resume` without it, and a wipe within about two seconds of a start. The ledger then waits, and loses nothing.
`test_a_host_that_was_wiped_is_not_disputed_by_one_that_was_away` is expected to fail. Its reports are those of an old disk from before a restore, so no rule on them can pass it. Not built:

| Option | Why not |
|---|---|
| Stamp each life with its place in the log | A restore takes the log back, so the old disk would pass for the newer one. |
| Let a life accuse only once most hosts have heard of it | An old disk would go unnoticed for longer, which risks saved work to spare a wait. |
