# A gathering step can keep a guess in the center

Status: open. It was seen once, and its cause was read from the record.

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

**A remedy, not tried.** In a gathering step, drop the periods of all heirs unless all have finished. Or go back to training if a guess remains after it. Either way the checker must not take an
empty proposal for the end of a guess.
