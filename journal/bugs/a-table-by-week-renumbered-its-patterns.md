# A warm start of a table by week renumbered its patterns

Status: fixed.

**Found by** independent testing (model-run), once [such a start no longer collapsed](a-warm-start-on-new-weeks-made-all-components-one.md).

**How it showed.** Of 500 stations by 28 new weeks, components 0 and 1 changed places.

**Cause.** The export matched components by every mode but the slice mode. Here that leaves only the weeks, which are all new.

**Fix.** Where one mode's labels are mostly new, and no lasting mode has as many labels as there are components, the slice mode is compared too. The export then fetches its rows once more, a shard at a time.

The first fix served only a public long mode, since no other was sent, and only up to 65,536 slices. A third mode of two fares also defeated it, by counting as known. Now a warm start whose other modes are dates, or that short, sends up to 65,536 rows of the long mode. A dataset's erased labels are taken out of them as of any mode, and the result does not keep them.

| Other ways | Why not |
|---|---|
| Send signed sums of the rows, by a hash of the label | With few riders a sum is a rider's row, and an erasure could not find it. |
| Let the export read the earlier result | Two exports of one version could differ, by whether that is at hand. |

A copy that was stripped of its long mode holds nothing that tells such patterns apart, so no method can number by it.

**Cost.** Only such tables pay: one more read of the slice mode in the export. It was not timed.

**Test.** `test_patterns_keep_their_numbers_on_new_weeks` in `tests/cli/test_warm_against_fresh.py`. Its private case was a strict expected failure, which once passed by chance: a real fit may happen to keep its columns.
