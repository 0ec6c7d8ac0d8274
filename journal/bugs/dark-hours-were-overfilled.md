# `--unknown` filled a quiet dark hour with 36 times its taps

Status: fixed. Cases: answers-5.

**Found by** independent testing of an analyst's quarter (model-run): 621 taps for 17, with 5,000 riders at rank 10.

**Cause.** A component lies mostly on the dark station, so a few taps elsewhere set its entry for that hour. The loss alone prefers that.

**Trials.** Each bounds the counts of a Poisson step. The figures are the root mean square error over the cells that lost taps, for three seeds on each of two generated weeks. The fit differed by at most 0.0001.

| Bound | First week | Second week |
|---|---|---|
| None | 43.0, 6.5, 6.2 | 13.5, 13.5, 13.8 |
| An entry's observed share is at least 0.25 of its row's | 26.1, 4.8, 4.3 | The same |
| At least 0.6 | 4.6, 4.0, 4.0 | 8.5, 8.5, 8.4 |
| At least 0.75, fading beyond 100 events | 4.0, 4.0, 4.1 | 13.6, 13.6, 13.8 |
| The like for whole rows | 40.0, 6.5, 6.2 | As with none |
| No growth beyond that, or twice the null model | As with none | As with none |
| No level beyond that, or twice the null model | 14.4, 5.9, 5.8 | 11.2, 11.2, 10.9 |
| **No level beyond that, or the null model** | 4.6, 4.5, 4.5 | 11.5, 11.6, 11.2 |

The plain floors scored better here. But by their formula they bias large inputs too, or pull an entry that nothing observes to zero. The chosen one pulls it only to the null model.
Bounding growth did nothing, so the excess is there when training begins.

**What is left.** A warm fit's entries may keep what they start with, so a warm start can hand an excess on. We did not measure warm chains. `anomalies` no longer takes a filling for counts.

**Test.** `test_a_quiet_dark_hour_is_not_filled_with_many_times_its_taps`. **Cost.** A few array operations on the masked modes in each step; not timed.
