# An earlier version was committed again on one copy

Status: fixed.
Cases: none. A lead of independent testing of the core (model-run), by reading. The simulator confirmed it.

**How it showed.** A fit that goes back to its best version, or ends on its best rank, commits those files under a new number. With all but one copy of a shard lost meanwhile, it did so anyway, against P1.

**Cause.** Only new files passed `durability.secured`. Earlier ones only had to be found.

**Fix.** `durability.secure_again` finds their holders and has copies made, by the rule for new files. If no machine takes one, the job stalls as for any refused file. It also stands before the end of a fit that keeps diverging. The step before that end, which makes the best version the latest between two epochs, is not checked.

**Cost.** One listing of the job's files before such a commit. It was not timed.

**Test.** `test_an_earlier_version_has_two_copies_when_it_is_committed_again` in `tests/simulation/test_unsound_disks.py`.
