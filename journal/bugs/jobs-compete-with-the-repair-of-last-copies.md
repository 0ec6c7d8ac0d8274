# Jobs competed with the repair of a dataset's last copies

Status: fixed. Machines that go faster than their bytes can be copied still lose files.
Cases: K1

**Found by** a model's reading of [the measurements of frequent failures](../machines-that-go-and-come.md#what-really-limited-the-repair).

**How it showed.** With one machine of eight killed every 4 s, up to 260 MB of a dataset lay on one disk, and an earlier build lost 2 of 66 files.

**Cause.** Only new epochs waited for the repair, and for 15 s at most. An epoch that began before the count had found the last copies did not wait at all. Jobs then took the links and cores that the repair needed.

**Fix.** While machines vanish and a dataset has files on only one, every job waits until each such file has been tried once more. A job at work ends its epoch if the repair takes over half a second, and says `waiting for the repair of dataset NAME`. That also covers a new leader, whose jobs may resume before its first count. A copy that cannot be made, as on full disks, holds up no job.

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

## The wait had no bound

**Found by** a model's reading of that fix, and one run in which jobs waited 17 s for a dataset that had been deleted. The simulator then showed all of these.

| Case | Before | Now |
|---|---|---|
| The target's disk is full | It fetched each of its files in turn and refused it. No other target was tried in that stage. | It is left out at its first refusal, and its files are planned anew. |
| The target's or the sender's disk hangs | The copy waited for the disk's own patience, of a minute or more. | The leader asks both disks every second. After 7.5 s without an answer, and for a write 1 s more per MB, the target is replaced or the sender's files are left. |
| A copy stands still for any other reason | Jobs waited for as long: 1,014 s where the test holds copies back for 1,000. | They go on a minute after the latest copy. Further tries stop no job until one makes a copy. |
| The dataset is deleted | Its retired files counted as last copies, and jobs waited 30 s in the test. | Only the current version's files count, and a deletion ends the wait. |
| The wait for third copies | It showed nowhere. | The job says so, and `status` has a note for either wait. |

The leader cannot see bytes move, so the minute is between whole files. If no file arrives in a minute on a thin link, jobs go on, and stop again when one does. A shorter bound would do that on links where the repair needs them most.
On six real machines with one target frozen by `fsfreeze`, all 37 last copies had a second after 10 s, in one run. Another model-run test had seen 60 s before. Full disks and the hung sender were tried in the simulator only.

In one such run the submission itself took a minute. An upload waited for a hung disk, since only a node's own saves asked another machine beside a slow one. Both now do, and `test_an_upload_goes_round_a_hung_disk` in `test_slow_disks.py` shows it.

**Tests.** In `tests/simulation/test_vanishing.py`: the former expected failure, a job at work with and without the leader's loss, and full disks. `test_a_job_waits_for_last_copies_but_not_for_long` demanded the limit that was the bug. Its successor demands the same limit of the wait for third copies.
