# A verdict outlived the rows that had earned it

Status: fixed.
Cases: core-2a, core-2b

**Found by** a model-run test of 94699a4e. One node was killed in the last save of a warm start. The job said `converged`, 3.5% short under `poisson-log` and 6% short with `--absent unknown`.

**Causes.** The next epoch kept the stage `FINISH`, and rebuilt the lost rows by a short refit. Where rows move slowly, that cannot make up for the training. And the replica took that refit for the fit's first, so it skipped the last one as if time had run out.

**Fix.** An epoch that has lost private rows at its end goes back to training, under every loss but plain `poisson`, whose two refits solve a row. The workers' snapshot says so at once, or a second failure would have brought the verdict back. Only a refit that is a step of the fit lets the last one be skipped. Both cases now end within 0.03% of the clean fit.

**What failed.** Never skipping the last refit was simpler. But a fit that is out of time before it trains then visits its entries twice.

**Cost.** Such a failure now costs another convergence: 127 steps in place of 72 on the test's table, which ended 0.16% higher. If the time is up, the job ends as `stopped`.

**Tests.** `test_rows_that_are_lost_in_the_last_save_are_fitted_again` and `test_rows_that_were_rebuilt_after_a_loss_still_get_their_last_refit`.
