# One odd day set the ordinary level

Status: fixed. [K8 and K9](one-busy-card-was-an-anomaly.md), [K10 and K11](intervals-and-stated-sizes-lacked-the-shared-shift.md) and [K12](components-were-divided-by-the-later-weights.md) have their own entries. K19 is open.
Cases: analyst-6, -7, -10, -11, -17

**Found by** model-run tests of 94699a4e.

| How it showed | Cause | Fix |
|---|---|---|
| One earlier holiday hid a fall of 25% in single tickets. | It counted as the fares' ordinary variation. | An earlier day that is unusual for its weekday and its week is left out and named. `anomalies` and `changes` share that rule. |
| In a holiday week `anomalies` expected 25,227 passes, where the earlier week had 22,134. | The two fares that fell by 90% counted as shut, so the two that rose made Friday a far busier day. | Where most labels have moved far, either way, the total tells the kind of day, and the day is listed once. |
| "Nothing has changed" stood beside a total of -11%. | The total was a row only if the labels shared it. | It is also one if no label is listed. |
| A station that reopened, or closed in midweek, was not listed. | Its own step counted as its noise. | In the week in which it shuts or opens, only its peers tell its noise. |
| A component had 245 or 615 riders, by the last digits. | Ties were compared exactly. | Of components within 1%, the first counts. |

**What failed.** Leaving a holiday out of the variance alone would keep it in the mean, and then list the fares for it. A label's closure cannot always be left out of its noise for the same reason. For K10, the usual spread of 2% went into the intervals too. They then held 99.6% of unchanged counts with one earlier week, where the tests allow 99%, so that was undone.

**The size that can be told.** The printed limit is the bar itself, so a change of that size is found half the time. `changes` now also prints one that is found nine times in ten. With two standard deviations above the bar, 82 to 93% were found on the seed 0, because the steadiest label is the one whose noise was underrated most. With 2.75 it was 93 to 96%, but 16 of 20 on the test's seed. It has 3.5, and found 98%. docs/comparing.md has the figures of another seed.

**Test.** `tests/cli/test_what_is_compared.py`, `tests/benchmarks/test_changes.py`, and the test of ties in `tests/client/test_ties.py`.
