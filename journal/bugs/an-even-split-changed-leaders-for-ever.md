# A split in which no side had half of the nodes changed leaders for ever

Status: fixed.
Cases: none; the project's records had it from the simulator

**How it showed.** With three sides of two machines that all reached the ledger, the leader changed about every 9 s. A job with short periods crawled, in 328 simulated seconds and 37 terms. One with periods of 20 s had not ended after 900 s.

**Cause.** A leader that hears under half of the nodes gives the lease up, so that a better placed node can take it. No leader knew that its predecessors had done the same.

**Fix.** Such a leader notes its term in the ledger. From the fifth in a row, it holds on if it hears two machines: for 30 s, and each later one twice as long, up to 16 minutes. The same job now takes 105 s and 7 terms. A leader whose jobs are all stalled still gives way at once.

Holding on for good would starve a majority that had merely lost four races. A count in each node's memory would need the lease to come back to the same node, which on 512 machines it hardly does.

**Independent testing (model-run) counted 6 to 11 changes** where the manual said four. Under a job, the first leader sets itself aside for its cuts before it has given anybody up, and so was not counted. Now it is.
The rest are leaders that could not use a turn, being one machine or lacking a file of every job. They rightly pass it on at once, and the manual now says so. They do count towards the doubling, so the first turn that is used can be longer than 30 s.

**Test.** `tests/simulation/test_splits.py`. It was not tried on real processes.

**Cost.** A majority that has lost four races waits for a minority's turn to end.
