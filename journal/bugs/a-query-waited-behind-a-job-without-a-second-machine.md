# A query waited behind a job that lacked a second machine

Status: fixed.

**Found by** a model-run test on real processes. With one of two machines down and a fit stalled, `verify`, `inspect` and `anomalies` of a dataset gave no answer and no word. `94699a4e` answered in 2 s.

**Cause.** Two fixes met. A query passes stalled jobs that hold nodes. Since [jobs keep their places while there is no second machine](a-long-queue-under-faults.md), a stalled job can be ahead without holding any.

**Fix.** It passes those too.

**Test.** `tests/simulation/test_summing_behind_stalls.py`.

## `--stall-timeout` began a minute late

The same test found this older bug. A submission waits up to a minute for a second machine, in case the cluster is starting, and that ignored the timeout. It now ends with the timeout. The job is still accepted and then followed, so the command ends after about twice the timeout. `assign` also did not show that wait, and now does as `fit` does.

**Test.** `test_it_waits_for_one_no_longer_than_its_stall_timeout` in `tests/simulation/test_submitting_in_outages.py`.
