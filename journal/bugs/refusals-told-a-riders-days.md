# Refusals told on which days a rider travelled

Status: fixed.
Cases: t2-8, public-16

**Found by** model-run tests of 94699a4e.

**How it showed.** An analyst fitted one rider's station day by day. The rider's days were "withheld", and the others had "no entry". Separately, one stop with the code `SUN` in an unused column barred a whole lookup.

**Cause.** A count of no riders passed, and the job's own refusal was then shown. A filter that leaves the station out had the same flaw the other way round. Any cell that named a weekday barred its table.

**Fix.** A filtered question of no rider gets the refusal of one with few, unless one of its filters matches no row at any time, which is a misspelling. A filter that leaves nobody out of the period is judged over the whole dataset. One weekday bars a lookup's column only where that is used, which is now also checked when a warm start hands the table on.

**Test.** `test_no_refusal_tells_when_a_lone_rider_travelled` and the two tests after it in `tests/gateway/test_privacy.py`. The second of those is for a mistake of the first fix: its count of the whole dataset failed while a week was unloaded.
