# A dataset's fit said `loaded` on three machines while its tiles were on two

Status: fixed.
Cases: a later find

**Found by** independent testing of the core (model-run). `e85b66e` does the same.

**How it showed.** Two of four disks were full during an add, and were then emptied. A fit said `loaded: every block is on 3 machines` before the repair's next turn. The two holders were killed, and the job stalled for good.

**Cause.** A dataset's tiles stand for the copies of a fit's blocks, but `_say_loaded` counted only the job's own files.

**Fix.** It also waits until every tile that the fit reads is on enough live machines. The dataset's repair makes those copies. The job does not, since it would put them on its own nodes, from which the balancing would move them again.

**Cost.** No request, if the epoch's first listing found enough copies. Otherwise a listing every 5 s, and a short fit may end without having said `loaded`.

**Test.** `tests/simulation/test_loaded_tiles.py`.
