# `negative-binomial` ran away at a high rank

Status: fixed.

**Found by** timing every loss on a new seed. On `visits` with 0.2 million nonzeros at rank 128, the gauge reached 0.581 after 8 exchanges, and then fell: to 0.518 after 30 at 6a687fa, and to repeated divergence here. The command had not converged after 60 s.

**Cause.** The rise is a closed form times the mean slope at cells drawn from the model. An entry that is too large has all its draws at its peak, where the slope is least, while the nonzeros in its tail pull it up exactly. The prior that steadies that mean also fell as the entry grew. So nothing held it, and the model's total went from 4e5 to 9e11 in 18 exchanges.

**Fix.** The prior takes the model to be at most a tenth of the slice's values. That fit now converges at 0.5822 after 26 exchanges, and rank 8 is unchanged at 0.2799.

| Tried, one seed | Gauge after 30 exchanges |
|---|---|
| A momentum of 0.8; none | 0.496; 0.569 |
| Three times the draws | 0.565 |
| Growth limited to twice a step | 0.543 |
| Thirty times the prior | Diverged, which pointed to the prior |
| The prior at the slope of a zero model | 0.583. Not kept, since it would overstate the rise of a hub many times. |
| The model at most the values; three tenths of them | 0.579; at rest at 0.581 |

**Test.** `test_the_models_total_stays_near_the_counts_at_a_high_rank`.
