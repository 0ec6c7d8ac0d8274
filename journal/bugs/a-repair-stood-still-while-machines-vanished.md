# A dataset's repair stood still while its machines vanished

Status: fixed. No release had it.

**Found by** replacing one machine of eight every 4 s under a dataset of 150 million taps, which was lost in four runs of four. The machines could copy three times as fast as the repair did.

**Cause.** The repair shared a loop with those of all jobs, a copy waited 2 s for a holder that had been given up, and the job took the machines' time.

**Fix.** [Each wait is gone](../machines-that-go-and-come.md#what-really-limited-the-repair), with tests in `test_vanishing.py`. `dataset show` only counted lost files. It now names their weeks, and the command that takes them out.
