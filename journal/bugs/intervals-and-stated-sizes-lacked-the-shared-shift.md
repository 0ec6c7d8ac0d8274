# Intervals and stated sizes lacked the shared shift

Status: fixed.
Cases: K10, K11

**Found by** `benchmarks/changes.py`.

**K10.** With one earlier week, and fares that vary by 3% a week, 73% of the intervals held. All stations move together then, and two weeks cannot show that this is ordinary. Adding the usual spread to every interval had made them hold too often. Now the total's own move counts as a sample of that variation, up to the usual spread. It adds next to nothing where there is only counting noise.

**K11.** A change of 15% is too near what such fares ordinarily do, so the aim is now the size that the output says it finds nine times in ten. That had been tried only on stations with seven or three earlier weeks. On all feeds, with fares and with fewer weeks, 9 of 30 cases were under 90%, and the worst at 73%. The size lacked three things: the spread that is assumed of few weeks, this week's shift, which may run the other way, and the larger variance of a count that has risen.

**Cost.** With one earlier week the stated size has nearly doubled, from 15% to 26% for 20,000 taps. What is listed is unchanged.

**The closest case** is the default kind of `generate`, with seven earlier weeks. Of 400 unchanged weeks 13 listed something, and 17 without a mode of cards. One run of 75 had 8. Its riders are replaced week by week, so its counts wander from their mean.

**Test.** `tests/benchmarks/test_changes.py`. It tests the stated size, and keeps the first aim, a change of 15% among such fares, as an expected failure. A test in `test_count_comparison.py` demanded that the total's interval miss without a finer mode. That interval now holds, so it demands that the finer mode raise the noise fourfold, and another test demands the misses where weeks differ ten times as much. [The manual](../../docs/comparing.md#how-well-it-does) has the figures of a seed that nothing was tuned on.
