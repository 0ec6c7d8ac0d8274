# A log link does not come to rest where it equals the null model

Status: open. It costs time, and the fit is right.

**Found by** independent testing (model-run). On 20,000 uniform nonzeros in 2,000 x 50 x 24, `poisson-log` at rank 1 has a fit of -0.0001 after 27 exchanges. A limit of 70 s stopped it after 652, and 6a687fa after 604.

**Cause.** A fit rests when it would gain under 1% of what it explains. Here it explains nothing, and the sampled steps' noise is above that tolerance.

**Tried.** With the gauge's null deviance raised by 0.3%, it converged after 132 exchanges. We did not keep that: it would move the same fault to fits of -0.003, and loosen "converged" for faint patterns.

**Test.** `test_rank_1_comes_to_rest_on_sparse_noise` is expected to fail.
