# `gaussian` ended about 1% below 56597c8 on some `neighbourhoods` tensors

Status: fixed.
Cases: none

**Found by** [the project's own measurements](../contrast-and-ablations.md), on one tensor. Small planted tensors did not show it, since their samples are the whole tensor. It was reproduced with 56597c8 itself, on `generate --kind neighbourhoods --riders 40000 --stations 1200`, at rank 32 on five nodes:

| Tensor's seed | 56597c8 | Before the fix | After |
|---|---|---|---|
| 11 | 0.0576, 0.0575, 0.0575 | 0.0575, 0.0571, 0.0570 | 0.0577, 0.0578, 0.0578 |
| 12 | 0.0502, 0.0502, 0.0502 | 0.0507, 0.0506, 0.0506 | 0.0513, 0.0514 |

**Cause.** The common sample had been cut from a million nonzeros to 400,000, which suits the trial for counts. But a signed trial also prunes on it, and squares are far more uneven than counts. So it kept the components that the sample's few busy riders favoured.

**Fix.** The signed losses' common sample has at least 1.5 million nonzeros.

In one process, the mean fit of five seeds after at most 40 exchanges:

| Change | Seed 11 | Seed 12 |
|---|---|---|
| None | 0.05700 | 0.05081 |
| Twice the searcher's own sample | 0.05699 | |
| Eight and six sweeps, for five and two | 0.05702 | |
| A common sample of a million | 0.05707 | 0.05132 |
| Of 1.5 million | 0.05743 | 0.05130 |

The first guess had been the trial's single round, where 56597c8 had two. More work on the searcher's own sample gained nothing.

**Test.** tests/model/test_signed_samples.py holds the samples' sizes. The fit itself has no test, since the gain is about twice the scatter of seeds, and one fit takes 20 core-seconds.

**Cost.** Each searcher fetches up to 1.1 million more nonzeros. The search's time did not change measurably. The peak of `few-trips-gaussian` rose from 1.02 to 1.19 GB, and the estimate with it; tests/tensor/test_needs.py has the new peak.
