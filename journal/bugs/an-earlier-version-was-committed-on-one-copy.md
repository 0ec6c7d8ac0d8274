# An earlier version was committed again on one copy

Status: fixed.
Cases: none. A lead of independent testing of the core (model-run), by reading. The simulator confirmed it.

**How it showed.** A fit that goes back to its best version, or ends on its best rank, commits those files under a new number. With all but one copy of a shard lost meanwhile, it did so anyway, against P1.

**Cause.** Only new files passed `durability.secured`. Earlier ones only had to be found.

**Fix.** `durability.secure_again` finds their holders and has copies made, by the rule for new files. If no machine takes one, the job stalls as for any refused file. It also stands before the end of a fit that keeps diverging.

The step before that end made the best version the latest between two epochs, unchecked. In the simulator it did so on one copy, and on none, after which the job never ended. That step now runs in an epoch, behind the same check. If the best version is lost, the job waits 15 s and stops on its latest.

**Cost.** One listing of the job's files before such a commit. It was not timed.

**Test.** `test_an_earlier_version_has_two_copies_when_it_is_committed_again` in `tests/simulation/test_unsound_disks.py`, and `test_the_best_version_becomes_the_latest_only_with_two_copies` in `test_diverging.py`.
