# A wild model's score held up the fit for half a minute

Status: fixed before it was released.

**Found by** running [a tensor of many clusters](a-log-link-diverges-on-vast-slices.md) beside e85b66e. That converged at 0.457 in 35 s. The trunk made 5 or 6 exchanges under a limit of 40 s, and ended at 0.30 to 0.33 after up to 73 s.

**Cause.** The stand-in for the predictive fit had run wild. Its score's error was large, so [it took 16 more samples](../summing-the-heavy-cells.md), and the training waited. The second of those already erred by five deviances, which no number of others could mend.

**Fix.** The samples end with the first further one whose error exceeds the whole deviance. The same job then reached 0.454 within its limit, in one run. It costs nothing.
That left [models that are rough but not wild](a-log-links-score-took-the-trainings-time.md), and the waiting itself.

**A wrong guess.** Judging by the first sample alone changed nothing: its error was only 0.014 of the deviance.

**Test.** The last of `tests/model/test_many_peaks.py`.
