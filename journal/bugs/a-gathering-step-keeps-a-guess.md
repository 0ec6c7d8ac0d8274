# A gathering step can keep a guess in the center

Status: fixed.
Cases: core-3, core-k6

**Found** at `6bf539da` by this run, which broke "P2 the center holds each block's counts once" with 1.0014 of the total, where 1.001 is allowed:

    FAULTS_LATE_S=0.6 python -m tests.faults --out DIR --nodes 6 --machines 6 --wide --seconds 150 --most-seconds 200 --gap 3 --seed 41002 --stall-limit 5 --share 1 3

Real processes do not repeat their timing, so the seed is unlikely to show it again.

**The cause.** Blocks that are lost together share their counts by a guess. The center is exact while none of them has exchanged, and again once all have.

| Step | What happened |
|---|---|
| 9 | Blocks 0 and 1 were lost together. |
| 11 | The other four showed convergence. The loss was recent, so it did not put the end off. |
| 12 | This step gathered the late blocks. Block 0 had finished its period, and replaced its guess by its counts. Block 1 was hurried, dropped its period, and proposed nothing. |
| 13 | The last refit, on shared rows that still held block 1's guess |

`LostBlocks` has a rule against that, but only `allow_convergence` applies it, and that had already passed. `heard` also takes an empty proposal for an exchange.

**What it costs.** The final shared rows are off by the error of that guess, here 50 of 36,047 counts in the total. No exchange counted twice. The reported fit is that of the saved version. Further passes gained
under 0.1% on each of the 11 fits that the run audited.

**It was worse than that.** A model-run test of 94699a4e needed only one lost machine with two blocks. With 1.5 s of lost packets a station was 4 to 5% off in a "converged" fit (core-k6). Under `--time-limit` nothing asked `LostBlocks` at all, and a station was 22 to 31% short (core-3).

**Fix.** [A closing step](../closing-the-center.md) builds the final shared rows from every block's own counts, and no version is saved from a guess. A new worker's first period is a whole pass at full weight, since a short one had left most of the guess in place. `heard` no longer counts a gathering step. In core-k6 the worst station is now 0.1% off, and in core-3 0.2%.

**Tests.** `test_a_time_limit_does_not_end_a_fit_on_a_guess` and the lost nodes in `tests/simulation/test_faulted_against_clean.py`, and two rules of the fault checker.
