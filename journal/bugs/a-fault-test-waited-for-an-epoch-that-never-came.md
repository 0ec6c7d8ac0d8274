# A fault test waited for an epoch that never came

Status: the symptom was reproduced and mended in the tests. That it was the cause in CI is inferred.

**Found** by CI, once: `test_large_blocks.py` killed a machine, and waited 300 s for a later epoch to run. It printed neither the job's status nor its log.

| What we tried | Runs | Failed as in CI |
|---|---|---|
| The test's first half, on a host with a load of 100 to 150 | About 480 | 0. One had an epoch more than its kills explain. |
| With a random machine or several stopped for 1 to 8 s before the kills | 71 | 7 |

**The cause.** A machine that is silent for 2 to 4 s is given up, and the job goes on without it. It would be taken back at the next save, but the test's brake allows none. So its death later ended no epoch. The job was running and sound in all seven.

**Our wrong guess** was that a machine had been judged slow. Nodes on loopback addresses are never measured for that.

**The remedy.** The test waits until the job runs without the killed machine, and prints the status and the log if it does not.

**Its kind.** `experiments/fault_scripts/hiccups.py` stops one machine for 3.5 s in every test that has a testbed. In two runs of 105 tests, six failed, and none for a broken promise:

| Cause | Failures | Remedy |
|---|---|---|
| Waiting for as many held workers as the testbed has machines | 3 | Count the job's machines |
| The silence ended the first save, and the brake allowed no step for another | 2 | The brake waits for the first save to begin |
| `test_a_failure_disturbs_only_the_job_on_that_machine` could judge only one of its two faults | 1 | None. It needs a job that nothing else disturbs. |

A third run, after the remedies, failed two others that need an undisturbed job: `test_a_worker_cannot_reach_an_owner`, whose owner had been given up before the cut, and the forgery at the end of `test_a_lost_block_joins_workers_that_go_on_and_its_absence_is_caught`. They are left so.

**Against the inference.** Beside 75 minutes of whole test runs on our machine, no write, sync or sleep of a probe took over 0.7 s. So we have not seen such a silence come by itself.
