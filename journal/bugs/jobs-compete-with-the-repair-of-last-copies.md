# Jobs competed with the repair of a dataset's last copies

Status: fixed. Machines that go faster than their bytes can be copied still lose files.
Cases: K1

**Found by** a model's reading of [the measurements of frequent failures](../machines-that-go-and-come.md#what-really-limited-the-repair).

**How it showed.** With one machine of eight killed every 4 s, up to 260 MB of a dataset lay on one disk, and an earlier build lost 2 of 66 files.

**Cause.** Only new epochs waited for the repair, and for 15 s at most. An epoch that began before the count had found the last copies did not wait at all. Jobs then took the links and cores that the repair needed.

**Fix.** While machines vanish and a dataset has files on only one, every job waits until each such file has been tried once more, however long that takes. A job at work ends its epoch if the repair takes over half a second, and says `waiting for the repair of dataset NAME`. That also covers a new leader, whose jobs may resume before its first count. A copy that cannot be made, as on full disks, holds up no job.

Among up to 16 machines, jobs then wait at most 15 s for the third copies, as before. Among more they no longer do: the next two losses would have to hit one pair, and that wait may have been most of a pause of 9 s among 64 machines.

**Measured,** once each, on nine machines with links of 40 Mbit/s. Two holders of 221 MB vanished while a fit of files was shuffling.

| | Until all had a second copy |
|---|---|
| `94699a4e` | 75 s |
| Now | 47 s |
| The lone holder's link, calculated | 44 s |

We did not repeat the runs with a kill every 4 s.

**Cost.** All jobs stand still for as long as the lone holder needs to send its files, which on thin links can be hours. A job that was at work loses an epoch.

**What still competes.** Queries such as `verify` are no jobs, and go on. So does the writing of ranges that an add or an erasure [had begun](../a-change-keeps-its-work.md).

**Tests.** In `tests/simulation/test_vanishing.py`: the former expected failure, a job at work with and without the leader's loss, and full disks. `test_a_job_waits_for_last_copies_but_not_for_long` demanded the limit that was the bug. Its successor demands the same limit of the wait for third copies.
