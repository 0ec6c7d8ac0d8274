# A late block made a creeping fit seem converged

Status: fixed. `6a687fa` has it.
Cases: a later find

**Found by** giving one block of eight a slowdown in the suite's cases, beside the same fits without it.

**How it showed.** A Poisson fit of overlapping patterns said `converged` 1.4% below the fit on equal workers.

**Cause.** A late block's counts pull the center back to where they came from. The stopping rule still took each step to be worth its whole stride with momentum, up to 37 plain steps, so a center that was held seemed to gain nothing over a long way.

**Fix.** `control/lateness.py` counts momentum only until the late blocks' pull undoes a step, and a fit that creeps waits for them. [Late blocks](../late-blocks.md) has the options.

**Test.** `tests/model/test_late_blocks.py`: `a_center_that_it_holds_in_place_is_not_taken_to_rest`.

**Cost and limits.** Such a fit now takes about as long as under `sync`. One that rests just after a late block's first return can still end up to about 0.5% lower.
