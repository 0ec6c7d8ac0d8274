# A fault test waited for an epoch that never came

Status: fixed in the tests.

**Found** by CI, once: `test_large_blocks.py` killed a machine, and waited 300 s for a later epoch to run. It printed neither the job's status nor its log.

**The cause.** The test submitted its job as soon as the nodes listened. A node that asks the leader a moment before that leads tries again half a second later, and the job then begins without it. It would be taken in at the next save, but the test's brake allows none. So its death ended no epoch. The nodes' logs show this in two failures of a later whole run, on a quiet host.

**The remedy.** A testbed is ready only when the leader has all its nodes. Scenarios already waited for that, and six other files did not.

## Our wrong guesses

| What we tried | Runs | Failed as in CI |
|---|---|---|
| The test's first half, on a host with a load of 100 to 150 | About 480 | 0 |
| With a random machine or several stopped for 1 to 8 s before the kills | 71 | 7 |

We first thought that a machine had been judged slow, but nodes on loopback addresses are never measured for that. Then the stopped machines gave the very symptom, and we took a busy host for the cause. That was wrong too: beside 75 minutes of whole test runs, no write, sync or sleep of a probe took over 0.7 s. Load had hidden the race. What settled it was that the test now prints the job's log.

## Tests beside a silent machine

That guess still mended some tests. `experiments/fault_scripts/hiccups.py` stops one machine for 3.5 s in every test that has a testbed. In three runs of 105 tests, eight failed, and none for a broken promise:

| Cause | Failures | Remedy |
|---|---|---|
| Waiting for as many held workers as the testbed has machines | 3 | None. Counting only the job's machines made the tests less strict, and was taken back. |
| The silence ended the first save, and the brake allowed no step for another | 2 | The brake waits for the first save to begin |
| The test needs a job that nothing else disturbs | 3 | None |
