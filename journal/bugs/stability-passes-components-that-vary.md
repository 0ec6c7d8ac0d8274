# `stability` gives 0.8 or more to some components that vary between seeds

Status: fixed. [The figure is deleted](../intervals-only.md). The rest of this page is as it was while the bug was open.
Cases: none

From [the project's own measurements](../stability.md): 13 of 168. On 24 planted groups of one size at rank 16, over 24 seeds, it passed 5 of the 207 that vary.

**Cause.** The figure is a mean over three other lineages, which can all agree by chance. It also seems that where a search misses the best optimum, all of its trials have the usual one, which other seeds' searches leave.

**Tried.** Nine more trials from random starts, as further witnesses, and several other rules. The best passed 12 of 420 where the mean passes 24, and marked 62 good components of 391 for 40. None was kept.
[The journal](../stability.md#more-witnesses-and-other-losses) has them, and the first check under other losses.
Whole fits with other seeds do better (`experiments/whole_witnesses.py`). On 80 patterns at rank 16, three of them passed 10 of 176 varying components, and six or nine passed 1. All passed the 37 stable ones. But six make a job seven times as long, and still do not end it.
Giving no figure would lose it for the components that it judges rightly, and none of those rules tells the two apart.

**Mended in part.** A search that the time limit had cut short passed up to 19 of 45, and was 0.24 off. On sparse data under `gaussian` and `huber` it was 0.14 to 0.20 off.
[Neither has a figure now](../stability.md#where-none-is-given), and an event says why. That also takes it from plain patterns under those two losses.
The tests are the last in `tests/simulation/test_search_shares.py` and in `tests/cli/test_ranks.py`.

**The rest has no complete fix.** A component that half of all seeds find is in all of k other lineages one time in 2^k, and then looks exactly like one that recurs.

**Test,** expected to fail: `test_no_component_that_varies_between_seeds_is_called_stable`, in `tests/model/test_open_fits.py`.
