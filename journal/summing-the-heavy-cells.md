# Summing the heavy cells of a sampled loss

**Problem.** [The sample's error exceeded the deviance](bugs/a-sampled-fit-of-skewed-counts-was-noise.md), by up to four times. `verify` must find the same cells as the job, also from parts, which see neither the whole margins nor each other's entries.

| Option | Verdict |
|---|---|
| Only draw more | Not built. An error of 4 deviances would need 16 million times the draws to reach 0.001. |
| Leave the nonzeros out of the sample, so that nothing cancels | Not built. It is the cleanest estimate, but a part cannot know the sample, and the sum of the parts cannot know the nonzeros. |
| Sum the cells with the largest product of margins, and sample the rest | Chosen. It needs only the margins, and serves the null model too. |

The reason that it suffices is at the top of `model/scoring/heavy.py`. Rows are sorted into levels of a quarter octave, so the heavy cells are counted by a convolution, and the rounding of a margin moves none.

**That alone was not enough.** It mended the three cases. But with a thirtieth of the usual sample, 11 of 44 seeded tensors had an error, or two standard errors, above 0.005 of the deviance, and the worst 0.06. Most draws still fell on heavy cells, and counted for nothing. Two things were added together, and not measured apart:

- The null model's sample, and a fifth of the model's, is drawn from the light cells alone.
- A job knows its deviance from loading. A block whose error exceeds its part of 0.001 of that draws 4 or 16 new samples, or sums all its cells if that is cheaper. A log link [stops at 4](bugs/a-log-links-score-took-the-trainings-time.md).

All 44 are then within 0.005.

**Cost.** A score visits up to twice as many cells as there are nonzeros, beside the nonzeros themselves. On 8,000 x 150 x 48 with 200,000 events, in three alternating runs, a score took 0.53 to 0.69 s of processor time under `beta`, `negative-binomial` and `huber`, for 0.48 to 0.61 before. `poisson-log` took 1.2 to 1.3 s both ways. None needed more samples, which can cost up to 17 times as much.
`poisson` and `gaussian` have closed forms, and pay nothing. Jobs that an earlier release loaded keep their own way of sampling, since their null loss came from it.

Cases fits-19 and fits-20 depend on timing, and show now and then on three shared cores. In alternating runs fits-19 overran in 5 of 7, and in 3 of 7 with e85b66e. fits-20 passed its one such run, and showed with e85b66e. So few runs do not rule out a small cost.
