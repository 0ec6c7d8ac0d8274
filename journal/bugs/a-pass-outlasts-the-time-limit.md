# Under a log link, one pass took many times the `--time-limit`

Status: fixed.
Cases: fits-19

Found by independent testing of the fits (model-run). With 100,000 labels in a shared mode, `poisson-log` took 50 s under a limit of 5: 39 s in the search and 11 s in training.
A job of several ranks also waited for each rank's fit afresh, however long that took.

**Causes.** A chunk holds eight entries for each shared label, which here is the whole block, and nothing looked at the time within one.

| In one chunk | Why |
|---|---|
| The sampler was built 22 to 28 times | It is rebuilt whenever it has served a quarter more entries, and each pool of 128 slices counted. The rows had not changed. |
| Each draw copied the sampler's chances | They have one column more than the rank, so they were padded anew. |
| Each pool made a gradient for every label | |
| A trial that was stopped before it began still gauged its rows, three times if it was to be pruned | It needed a score. That took 8 and 27 s of processor time. |

An earlier note blamed `_extremes`. The profile shows `_guides`, which reads them.

**Fix.** A sampler serves at least eight entries a label and is padded once, and pools give their gradients in groups. A first round over 133,000 entries went from 5.2 s to 0.8, and a gauged pass from 3.3 to 1.7.
A trial looks at the time for each pool and chunk, and drops the pass under way. It is not gauged: it ranks below every finished trial, by its passes. With none it declines, and training starts without it.
A warm start's own rows stay if there was no time to score them. A trial that is late from the start now takes 0.1 s.

Each rank's fit afresh is given up 3 s after the limit, as a single rank's was. The job then says that not every rank has a figure.
The simulator's checker took every rank to have one. It now lets a job that is past its limit choose among the ranks that do, and holds all other jobs to the same rule as before.

The same input on `--grid 2x2x1` then still took 14.5 s, since the eight starting steps of a replicated long mode never looked at the time. They now end with it, after at least one.

The case takes 5.2 s, and took 6.6 s beside another job on its cores. Beside tests that filled its cores, three later runs took 4.5 to 6.4 s. `docs/cli.md` states the allowance, and what happens if loading alone exceeds the limit.

**Not done.** A period of training is left whole, since the stopping rule counts on it, and so is a refit's first round, without which a slice has a rate of 1 everywhere. So the allowance is in passes, not in seconds.

**Cost.** Stopped trials are no longer compared by their loss. Under a limit, a rank can lose for want of a figure.

**Tests.** `tests/model/test_time_limits.py`, which counts pools, and `test_nor_does_that_of_several_ranks` in `tests/simulation/test_time_limits.py`.
