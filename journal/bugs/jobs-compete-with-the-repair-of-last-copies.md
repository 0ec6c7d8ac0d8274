# Jobs compete with the repair of a dataset's last copies

Status: open.
Cases: K1

**Found by** a model's reading of [the measurements of frequent failures](../machines-that-go-and-come.md#what-really-limited-the-repair).

**How it shows.** With one machine of eight killed every 4 s, up to 260 MB of a dataset lay on one disk, and an earlier build lost 2 of 66 files.

**Cause.** `LastCopies.give_way` holds back only new epochs, and for 15 s at most. Jobs then take the links and cores that the repair needs. A leader's loss uses 2 of the 4 s.

**Remedy, untried.** Hold every job's large messages while a file has one copy, and let a new leader repair before it resumes jobs. Jobs may then wait for hours on thin links. `test_a_job_waits_for_last_copies_but_not_for_long` demands the present limit, and would go.

**Test.** The first of `tests/simulation/test_open_losses.py`, expected to fail. It shows a job that begins to load beside a last copy, and not the loss itself.
