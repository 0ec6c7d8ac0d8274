# Free components beside the earlier patterns

The nodes no longer do this, since the client [divides the kept sums itself](the-kernel-and-the-export.md#the-warm-starts-check). The code is `experiments/free_components.py`.

**The problem.** `changes` divides the new input among the earlier patterns, so [a new pattern's counts went to old ones](bugs/a-new-pattern-is-credited-to-old-ones.md). The client then withheld every figure that an excess at some label could have made.
That missed thin patterns, took a new label of a mode of weeks for a pattern, and withheld components with 91% of the trips between two real half-years.

**The method** is `experiments/free_components_on_trips.py` on the bike trips of 2014: single weeks at rank 4, and four weeks at rank 10. Planted patterns have a tenth of the trips. Rules were tuned on the periods from week 0, and on generated weeks of 20,000 riders.

| Step | Real next periods with a "new pattern", of 9 weeks and 8 of four | What it showed |
|---|---|---|
| One nat a parameter, in the likelihood and in the match of what is left (`experiments/free_component_without_levels.py`) | 9 and 8, with up to 46% of the trips | The same input never had one. But a holiday took up to 63%. |
| Each label gets a level in all fixed patterns, and half a count in each | 4 and 3 | Most of those were weekend visitors, who ride in parties. They gained 1.1 to 3.1 nats a parameter in the match, and 3 to 8 in likelihood, so that alone tells nothing on real trips. |
| Count in the patterns as they were, without those levels | The same | The error for night trips of new cards in four weeks fell from 0.2–4.9% to 0–0.7%. |
| Two nats, and half a count on both sides of the match | 3 and 0 | |
| Charge for the noise that any counts take along | 2 and 0 | These two follow New Year's week and the last of March. |
| Add the measured dispersion to that price | 2 and 0 | It ended a false 0.4% in a generated week, and missed a new fare of 10%. So the price is the larger of the two, and a pattern needs 0.5% of the counts. |
| A second start, from the labels' totals | 2 and 0 | It found night trips of 2% among 3,000 stations, where the first start followed noise. |
| 0.25 nats for each count | 2 and 0 | Missed half of the patterns at noon. 0.1 missed none of them, and is meant to keep drift out of large samples. |

A level may rise to 1.25. At 1, closures and holidays made patterns in two of eight periods; at 2, more planted ones were missed.

**Thin patterns.** New cards that add 15% to every label mended 65 nats against a price of 321, so no free component finds them. The margins themselves have no parameters, and mend 47 to 79% of the misfit, against 8% in a fresh draw.
They are admitted from a third. The planted error fell from 15% to 2% or less. With *today's* margins a real week lost 33% of its trips, so they are the earlier ones.
We guessed that the margins would need a discount, lest they take a part of every rider. Without one the counts were as good, and it was dropped.

**Each searcher decides alone,** on 300,000 entries, so no message was added. Three searchers with 13,000 entries each missed what one finds, so a small tensor is now counted by one.

## On other periods

From week 3, which nothing was tuned on. A pattern is set apart if the error is under 7% of the trips; it is 10 to 12% without free components.

| | Single weeks | Four weeks |
|---|---|---|
| The same input, the next period, a closed hub or a holiday had a new pattern | 0 of 32 | 1 of 28, with 1% |
| At night | 16 of 16 | 14 of 14 |
| At noon | 14 of 16 | 14 of 14 |
| In the morning peak | 7 of 16 | 13 of 14 |
| New cards that follow the margins | 0 of 8 | 0 of 7 |

**Cost.** Only a warm fit that is searched looks for new patterns. On 3 cores of a busy machine at rank 32, alternating three times, its search took 2.6, 2.7 and 3.7 s without and 3.0, 3.1 and 4.4 s with them for 3 million nonzeros,
and 2.6, 2.9 and 4.5 s against 2.8, 3.1 and 4.6 s for 15 million. That is 1 to 9% of the whole fit.

**Limits.** With 12,000 stations the sample is thin: a new fare of old riders was counted in their old patterns. The misses above are counted as growth of the earlier patterns. Among real trips a thin pattern mends too little of an ordinary period's misfit.
In a large tensor, one near the threshold may be admitted by only some searchers, and is then set apart in part.

## A second reading

By a model that did not write the change. The grid test of tests/cli/test_changes.py had been given other data, **which weakened it**. On the old data, where half of a merged component doubles, 560 of 17,055 taps go to a new pattern and `after` is 4.8% low, on both grids and three seeds.
Over six draws the worst component was 4.9 to 10.3% off the count without free components. Lowering `ALIKE` from 0.8 as far as 0.4 changed none of the six.
A kind that doubles has the same taps as a new pattern of the same cards, which is to be set apart, so we left the rule, until the next section. The old data are back, with the old assertion and a test that the grids agree.

With 12,000 stations, 150,000 cards and four nodes, four planted patterns of 210,000 taps gave `unexplained` of 205,502 to 215,563, and moved no component by over 1.4%. An unchanged week gave 0.

## A part that grows alone

The free component above was not the kind that had doubled. It was a sharp piece of it, about five stations at three hours, where the earlier patterns had twice its counts.
Likeness is symmetric, so a piece that lies inside a pattern is unlike it: 0.28 to 0.63. We measured four ways to tell such pieces, on 80 draws in which kinds change by 0.3 to 5 times.
24 of them had a false pattern. The planted patterns were those of the bike trips from week 0, and 48 broad ones among generated riders; the table has the first free component of each that was found.

| Measure | False patterns | Planted ones |
|---|---|---|
| Likeness after 24 more steps of EM, which we guessed would pass 0.8 | 0.55 to 0.75 | Up to 0.62 |
| Its rate over the earlier patterns' in its own cells | 0.39 to 1.43 | From 0.73 |
| Its gain in nats for each of its own counts | 0.49 to 1.11 | From 0.73 |
| Its gain for each count that the earlier patterns have in its cells, which is about their product | 0.14 to 1.03 | From 0.89, and all but one from 1.16 |

The last must now reach one nat. A component that fails is dropped after the search, so that it hides no true pattern, and its counts go back to the earlier ones. That costs two more evaluations of the loss for each, and none where nothing was found.
Each is judged alone: by what leaving it out loses, two halves of one true pattern stood in for each other and both failed.
We did not try asking whether the final fit absorbs it, since a fit of the same rank has to absorb true new patterns too.

| On other draws, and the periods from week 3 | Before | After |
|---|---|---|
| A false pattern where kinds only grow or shrink | 48 of 160 | 1, where a kind triples and two stations merge |
| Planted at night or at noon, set apart | 58 of 60 | 58 |
| Planted in the morning peak with new cards | 12 of 15 | 12 |
| The same with old cards | 8 of 15 | 6 |

The last row is the price: more trips of the same cards at busy stations and hours are much like a part that grows. With a true pattern beside the doubled kind, every component was within 0.3% in ten draws.

## Thin patterns among real trips

A second attempt at the last row of the table above, which failed. The planted cards have 9% of the trips. As a control, as many new cards travel just as the old ones do, which is growth.
These are the shares of the trips that each estimate gives to the margins:

| Estimate | The next period as it was | With the control | With the thin pattern |
|---|---|---|---|
| A free amount for each card, as in the product (four weeks of the year) | 4 to 10% | 5 to 10% | 5 to 11% |
| One share of all trips, single weeks | 14 to 65% | 15 to 64% | 21 to 69% |
| One share of whole cards, single weeks | 8 to 72% | 9 to 71% | 16 to 75% |
| The same, periods of four weeks | 2 to 4% | 3 to 5% | 11 to 13% |

The last three are in `experiments/thin_patterns_as_a_mixture.py`. A share of whole cards does rise by the planted amount. But it rises from a level that the new input cannot tell: the earlier patterns fit their own period's noise and weather,
so any later period lies partly between them and the margins. A limit of 8% would pass the last row, and invent a pattern in nearly every single week. The level would have to come from ordinary pairs of periods, which a warm start does not have.
So the rule stays: counts that stand out at no label are growth, unless the margins mend a third of the misfit. Whoever knows the new cards can leave them out, and gets the exact answer.
