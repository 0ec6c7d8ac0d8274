# A warm start on new weeks converged at the null model

Status: fixed.
Cases: losses-1a, losses-1b

**Found by** independent testing of the losses (model-run).

**How it showed.** 500 stations by 26 weeks, started from the half-year before, said `converged` at a fit of 0.0000, where a fresh fit has 0.879. `gamma` gave 0.006 for 0.812.

**Cause.** A new date starts as the mean row of its weekday, and every week is a Monday. The slices' rows start equal too, so all components were one, and no step parts those.
Under `poisson` the search was skipped, since that decision scored the earlier weeks laid over the new ones, which are not the rows that training starts from. `gamma`, `rayleigh` and non-negative fits with `--absent unknown` have no search.

**Fix.** Where the two sets of rows differ, both are scored, and the lesser gain decides (`search/continuing.py`). Where there is no search, every new label starts at random, as in a fresh fit (`_Declining` in `search/searcher.py`). The cases now give 0.877 and 0.806.

A result that had already collapsed explained as little as before, and so still spared the search, as independent testing (model-run) saw once. Components that differ only by rounding now call for one.

Starting from the laid rows was the other way, and was not built. It suits these cases only because their two half-years are alike week by week.

**Cost.** One more pass over the counted sample where new dates get other rows than the laid ones. Without a search, new dates no longer start from their weekday. Neither was timed.

**Test.** `tests/cli/test_warm_against_fresh.py` holds seven losses within 1% of a fresh fit on new weeks, and some on other layouts.
