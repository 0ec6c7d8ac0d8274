# Every listing waited for a hung disk, and showed no stall

Status: fixed.
Cases: none. Found by independent testing of the core (model-run).

**How it showed.** Beside a hung disk, a fit of two ranks took 42 s, against 34 s at `e85b66e`, and showed no stall for 17 s.

**Cause.** Each epoch, and each count of an earlier version's copies, waited two patiences for that disk's listing. The node did not remember that the last one was still unanswered, and nothing told the coordinator what it waited for.

**Fix.** A disk that has been asked for a listing or its room, and has answered nothing for 7.5 s, is not asked again until it does. `GetDiskWait` tells how long a disk has kept its node waiting, without touching it. A job that waits for a listing shows "no answer from the disk of MACHINE" after 3.5 s.

On three real machines, with one's calls to its disk held up, two ranks took 17 s and showed the stall after 4 s. `e85b66e` took 32 s and showed none. Each ran once.

**Cost.** One more kind of request. The first listing still waits its 8 s.

**Test.** `test_a_hung_listing_is_named_and_waited_for_only_once` in `tests/simulation/test_slow_disks.py`.
