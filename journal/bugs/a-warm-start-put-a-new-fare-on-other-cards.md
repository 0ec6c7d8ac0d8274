# A warm start put most of a new fare on cards that never use it

Status: fixed.
Cases: pages-8

Found by independent testing of the pages (model-run). Half of the cards with single tickets moved to a new fare. From one of the best earlier fits, 79% of that fare lay on cards
that never paid it, and no component was marked as changed. Cold fits put 0 to 5% there.

**Cause.** Training adds a new label to the patterns that there are. Only a search gives it a component, and the right model was 0.3% better, where a trial had to beat the earlier rows by 0.5%.

**Fix.** `model/search/newcomers.py` says when a mode has labels with no place in the earlier patterns: new ones, or ones that have grown past twice their largest earlier entry,
with 0.5% of the values beyond twice what has gone. Dates replace each other, so they are no newcomers. The earlier rows' score is then lowered by 1.5%, so the search runs its course, as a cold one does.

From the one earlier fit of 24 that showed the fault, in one process with two searchers:

| The earlier rows | Seeds | Misplaced |
|---|---|---|
| Have their head start | 2 | 79% in both |
| Have none | 10 | 0 to 5% in nine, 29% in one |
| Never win | 10 | 0 to 5% |
| Lose 1.5% (chosen) | 5 | 0 to 5% |

"Never win" would hand the job to a trial that a time limit has cut short, however poor.

**Tests.** `tests/model/test_newcomers.py`: 50% misplaced without the fix. The case's script is not a reliable witness: on three cores it passed before the fix too.

**Cost.** A week with newcomers takes a whole search, 22 to 40 trials here in place of 8, and its patterns may be drawn anew where they fit no better. They keep their numbers.

**Left.** A new label with under 0.5% of the values, or one that comes while half as much goes, is still left to training unless a trial gains 0.5%.
