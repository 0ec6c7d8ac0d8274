# A busy card in the sample made estimates overshoot

**Status: mended, in most cases.** No wrong "converged" was seen; it cost passes.

An [estimated pass](../a-quicker-refresh.md) scaled its sample's change by the sample's part of the entries. But a card that stands for all cash fares has few entries for its counts, and so stood for sixteen such cards.
Now the change is scaled by the sample's part of the counts, where that is larger.

We tried 23 warm fits of 60,000 cards, with one in the sample that had 1% to 30% of the others' counts. They are too small to be given estimates, so the guard was raised from 5 to 60 times the limit.

| Scaled by | Fell back on whole passes | Worst fit, against whole passes only |
|---|---|---|
| Entries | 18 | -0.095% |
| The larger part | 6 | -0.012% |

One fit got slower, from 15 exchanges to 21. The busy card is still scaled up along with the rest of the sample. Counting it apart would end that, and was not built.
