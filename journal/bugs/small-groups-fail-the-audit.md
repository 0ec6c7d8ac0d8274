# A converged fit of a small tensor fails the audit on a 512th of its slices

Status: open.
Cases: fits-14, fits-15, fits-16, fits-17a, fits-17b

**Found by** the suite, and again by independent testing of the fits (model-run). After "converged", 200 passes may gain 25% on any 512th. With 600 to 2,000 slices, that is one to four of them, and they gained from 26% to 1,800%. The whole gained at most 0.2%.

**Cause.** There are two.

- The ratio divides by the group's gain on the null model, which passes through zero. One rider had gained 0.01, where the mean is 10.6, and gained 0.01 more: 93%. Against at least a tenth of the mean group's gain, every case but one is within 25%.
- That one is real (fits-16, seed 4, 139% either way). The fit stops, and goes on to gain if it is made to. It looks like a saddle, which the audit leaves sooner since it lifts entries off zero. That is inferred.

**Tried.** Forbidding rest until the steps are worth so many plain passes. The worst 512th, by the documented ratio and, in brackets, the softer:

| Fit | As it is | 400 passes | 3,000 |
|---|---|---|---|
| 2,000 riders | 1,497% (69%) | 2% | 2% |
| 600 riders, seed 2 | 399% (45%) | 399% (45%) | 22% (22%) |
| 600 riders, seed 4 | 38% (10%) | 38% (10%) | 25% (8%) |
| 600 riders, seed 5 | 93% (11%) | 74% (10%) | 25,274% (7%) |

So longer training mends the second cause, and no amount of it meets the documented ratio. It was not kept: a least length can be afforded only on small tensors, which is a special case, and it would have changed every small job's number of exchanges without a run of the fault tests. The softer ratio is a weaker promise, so it was not put in the place of the documented one.

After the later changes to the solvers, all five cases still fail on the real programs: by 25 to 302%, and against a tenth of the mean group's gain by at most 21%, but for the saddle's 139%. The whole gained at most 0.18%.

Dividing by the sum of the slices' absolute gains would not help, since a group is often one slice. Under `gaussian` a fitted slice's gain is the sum of its model's squares, so it is never negative, and is small only where no component reaches the slice. So any measure that passes those groups asks less of them than the documented one, and none was put in its place.

Lifting the start further off zero did not mend the saddle. With 1e-4, 0.01 and 0.05 of the margins mixed into the search's rows, 2, 3 and 1 of six seeds rested there after 5 to 9 exchanges, with 60 to 69% by the softer ratio. The others went on for 26 to 65.

**What might work.** Lift the center's small entries, as the audit does, when the fit first rests, and accept rest only if it returns.

**Test.** `test_no_512th_of_a_few_riders_gains_a_quarter_more` and `test_no_512th_gains_a_quarter_more_under_huber` in tests/model/test_open_optima.py, expected to fail. The bike trips and `gaussian` with `tied` have no test of their own: the trips are not in the repository, and no small tensor showed the other.
