# A log link does not come to rest where it equals the null model

Status: fixed.

**Found by** independent testing (model-run). On 20,000 uniform nonzeros in 2,000 x 50 x 24, `poisson-log` at rank 1 has a fit of -0.0001 after 27 exchanges. A limit of 70 s stopped it after 652, and 6a687fa after 604.

**Cause.** A fit rests when it would gain under 1% of what it explains. Here it explains nothing, and the sampled steps' noise is above that tolerance.

**Tried.** With the gauge's null deviance raised by 0.3%, it converged after 132 exchanges. We did not keep that: it would move the same fault to fits of -0.003, and loosen "converged" for faint patterns.

**Fix.** Slices of that size are now [summed whole](../speed-of-the-losses.md), so the steps have no noise, and the test passed with nothing more. Larger slices still draw their zeros.
There the stopping rule takes what is explained to be at least 1% of the deviance. A floor, unlike the shift above, moves the fault nowhere. It does loosen "converged" for a drawn log link that explains less than that, to 0.0001 of the fit, which is below the error of its score.

**Test.** `test_rank_1_comes_to_rest_on_sparse_noise`, both ways.

**A second reading,** by a model that did not write the change. The floor is needed. On drawn noise at rank 2 the fit converged at 0.0034631 after 160 exchanges; without the floor it had not after 362, and stood at 0.0034636.
But the groups had a floor too, in every drawn fit, so a quiet group that still gained was overlooked however much the whole explained. Theirs is now only what the whole lacks of 1%.
The test is `test_a_drawn_log_link_overlooks_a_quiet_group_only_if_it_explains_next_to_nothing`.
