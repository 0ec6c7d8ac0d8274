# A local cluster said `loaded` although it still needed the input

Status: fixed.
Cases: none; the list of promises had it as a contradiction

**Found by** independent reading of the documents (model-run).

**How it showed.** After `loaded`, a job is promised to need no input. A local cluster said so when the blocks were built, and stores them only after a first failure. That failure then reads the input again
(`tests/cli/test_rebuilding.py`), so whoever had trusted the word and removed it lost the job.

**Fix.** There the log says `read`, as on any cluster before the copies exist, and never `loaded`. Storing the blocks was the other way. It would write twice their size to the scratch disk of every default `fit` that lasts
over 3 s, for copies on the very disk that has the input, and could refuse jobs that fit today. No script can depend on the word, since a short job on several machines ends without it too.

**Test.** `a_job_on_one_host_never_says_that_it_needs_no_input` in `tests/simulation/test_machine_faults.py`.
