# The first complete version

The tag `first-complete` is commit `32cd7d683c3637a2c11cc271df3be41ad1a77e48`. Later versions are timed against it.

It was installed outside the checkout twice, from a built wheel and from a git URL. Each fitted the 400,000 × 1,200 stand-in
(30,042,772 nonzeros) at rank 32 with 16 nodes, on a 32-core machine that was busy with other work, and `elastic-cp verify`
confirmed each loss.

| Install | Seconds | Fit |
|---|---|---|
| Wheel | 4.1 | 0.32893 |
| Git URL | 3.9 | 0.32893 |
| Wheel, `--method sync`, 5 seeds, to its own stop | 2.7–3.0 | 0.3155–0.3206, median 0.3201 |

## What nearly went into it

The first end-to-end runs took 4 s and said `converged` at a fit of 0.294, after 8 exchanges. The stopping rule looked at a
window of two rounds, and the round in which the pull first rises is worse than the one before it, so the window showed no
gain. The in-process driver had not shown this; real processes on a busy machine did at once. The tag waited for the fix.
