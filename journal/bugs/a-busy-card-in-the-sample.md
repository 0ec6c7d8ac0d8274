# A busy card in the sample made estimates overshoot

Status: fixed.

No wrong "converged" was seen; it cost passes.

An [estimated pass](../a-quicker-refresh.md) scaled its sample's change by the sample's part of the entries. But a card that stands for all cash fares has few entries for its counts, and so stood for sixteen such cards.
Now the change is scaled by the sample's part of the counts, where that is larger.

We tried 23 warm fits of 60,000 cards, with one in the sample that had 1% to 30% of the others' counts. They are too small to be given estimates, so the guard was raised from 5 to 60 times the limit.

| Scaled by | Fell back on whole passes | Worst fit, against whole passes only |
|---|---|---|
| Entries | 18 | -0.095% |
| The larger part | 6 | -0.012% |

One fit got slower, from 15 exchanges to 21. The busy card was still scaled up with the rest of the sample, and one outside the sample stood still.

**So a block with a busy slice now makes real passes:** one that has over a tenth of the sample's counts (`has_a_fair_sample`). That costs the block up to three passes, and was not timed. The test is `test_the_block_of_a_busy_slice_makes_real_passes`.

**Can an estimate hide the pace?** [One did](../a-quicker-refresh.md#why-ten-exchanges), below the limit. We looked for a wrong verdict in about 120 cold and warm fits of 45,000 riders, with nearly the least sample that is allowed: ranks 4 to 32, 2 to 10 taps, sharp and weak patterns, and busy cards in a third.
Thirteen rested on an estimate. The audit gained at most 0.04% overall and 0.6% on a 512th, where 1% and 25% are allowed. That is no proof. But a real pass to confirm each rest would undo what estimates save, so the rule stays.
