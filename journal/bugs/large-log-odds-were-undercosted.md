# `bernoulli-logit` undercosted large odds in training

Status: fixed before its release.

**Found by** independent testing (model-run), on holding each build of the fused loop against NumPy.

**Cause.** The loop holds its exponent at 35, and took the cost `log(1 + exp(m))` from that. A cell that is 1 then subtracts all of `m`, so beyond 35 its loss seemed to fall without end.
That cost guides the steps' lengths and the gauge. The gradient and the reported loss were right.

**Fix.** The cost adds what `m` has beyond 35. Where a rule decides the ones, `m` reaches about 50. Two such fits moved little: from 0.9424 to 0.9433, and from 0.94686 to 0.94693.

**Test.** `tests/model/test_cell_builds.py`, which runs the portable, AVX2 and AVX-512 builds.
