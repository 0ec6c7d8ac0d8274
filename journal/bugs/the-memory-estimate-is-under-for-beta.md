# The memory estimate left out the measuring of a version, and the fit afresh

Status: fixed.
Cases: none

From the project's own measurements: `benchmarks/memory.py DIR three-large-beta`. The estimate was 0.83 GB, and two runs peaked at 0.85 and 0.83 GB.

**Cause.** Each process's memory over time shows the peak at the first save: 160 MB a node in training, and 230 MB then. A version is measured while training goes on, and the estimate had no term for that.

| Left out | Traced on one block |
|---|---|
| The score's sample of absent cells | 30 to 35 MB for 350,000 draws, at any rank |
| The predictive fit's second replica and float64 models | 61 MB at rank 48 and 21 at 16: 13 copies of the shared rows |

Under `poisson` both are below 10 MB. The gap was only 2% because the search's term, which was the largest, is generous. That is why counting 29 copies in place of 26 had changed nothing.

The same reading found a third omission. A tensor with few entries is fitted afresh on one node, beside the job. Two new cases, `afresh` and `afresh-beta`, were both at 0.99 of their peaks.

**Fix.** `tensor/layout/needs.py` has a term for each, from the constants and the rule that the scoring and the prediction themselves use. `three-large-beta` is now at 1.17 times its peak, and the two new cases at 1.23 and 1.32.
`visits-poisson-log`, once at 1.75, is at 1.09. The 15 cases that were run are in `docs/performance.md`, from 1.09 to 1.47. The benchmark's other cases were not run.

**Cost.** These jobs ask for up to three tenths more memory. A Poisson job of over 2 million nonzeros asks for what it did.

**Test.** The last three rows of `tests/tensor/test_needs.py`.
