# The files of a machine that has never joined are left out

Status: fixed.
Cases: none; the project's records had it as known and left

**Found by** the simulator's author (model-run).

**How it shows.** The input lies on four machines' own disks. Three have been started, and the fourth has never run a node. A job converges on three quarters of the input.

**Why no fix exists.** Take two sites: one has three machines with all of the input, and the other has the same three and a fourth that has never been started. The cluster file, the ledger and every
message are the same in both until the fourth starts, which may be never. So the job does the same in both: if it ends in the first, as it must, it ends in the second. The cluster file names only the ledger's
hosts, and those may rightly run no node. Waiting for a quiet time would only move the moment. It takes a fact from outside, such as a count of machines, which would be a new option that is off by default.

**What is covered.** A machine that has joined once is waited for until it is [forgotten](forget-dropped-input-unnoticed.md), and so is [a disk that is not mounted](an-unmounted-disk-passed-for-no-input.md). Files that are named one by one must all be found. The client's own files are
[compared](the-clients-files-were-not-compared.md) with the machines'. `status` lists the machines, and `result.json` the files.

**Test.** `a_machine_that_has_never_joined_is_waited_for` in `tests/simulation/test_machine_faults.py` is expected to fail.

**Fixed later,** by the fact from outside: `--local-folder DIR --on MACHINES` names the machines ([declared folders](../declared-folders.md)). That test now passes, as does `a_machine_that_never_joined_is_waited_for` in `tests/listing/`.
