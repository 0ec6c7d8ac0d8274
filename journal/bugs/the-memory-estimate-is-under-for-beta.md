# Under `beta` with three large modes, the memory estimate is 2% below the peak

Status: open.
Cases: none

From the project's own measurements: `benchmarks/memory.py DIR three-large-beta`. The estimate is 0.83 GB, and two runs peaked at 0.85 and 0.83 GB.

**Tried.** Counting 29 copies of a shared row in place of 26 changed nothing, so the estimate's largest term here is not training's. Which phase has the real peak was not traced.
`visits-poisson-log`, once estimated at 1.75 times its peak, was not measured again.

**Test,** expected to fail: the `beta` row of `tests/tensor/test_needs.py`.
