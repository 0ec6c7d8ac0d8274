# A large job loaded again and again beside small ones

Status: fixed.
Cases: none

Found by independent testing of the core (model-run). A job with `--priority` that takes 16 s alone began to load nine times in 60 s beside four analysts, and showed no stall.

**Cause.** A job learns its exact need at the end of its load, and waits for that memory if others have it. Its next load began by reserving the survey's lower estimate, and the small jobs took the difference.

**Fix.** Until it is loaded, a job reserves at least what it was last denied. A first version remembered that by host, and still lost two loads in two runs of two, probably since the second share had a further host. It now holds for every host of the job's workers.
In one run of the tester's script the job then lost one load, and ended after 15 s, for 7 alone.

**Test.** `test_small_jobs_cost_a_large_one_at_most_one_load`, in `tests/simulation/test_placing.py`.

**Cost.** Small jobs wait during that load. A job that comes back on more hosts holds more than it needs until its next epoch.
