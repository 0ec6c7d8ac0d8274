# A fit began again when its search's winner or its labels were lost

Status: fixed.
Cases: none

**Found by** `tests/faults/test_deals.py`, once, on a loaded host: no assignment had resumed from memory, so the rule on its rows never ran. The record was lost, and 30 more runs passed, so that this was its cause is an inference. [An earlier failure](../second-readings.md#a-search-that-rightly-began-again) of that test had the same three holders lost.

**Cause.** Before its first version, a fit searched again if no live node had the winner, although its workers had a later center in memory. Making lost labels again dropped the workers' rows too. The test's three faults can take all three holders of either file.

**Fix.** An ended search is repeated only if the workers turn out to have no center. Labels are made again beside the blocks, where memory holds both.

**Wrong guesses.** That the assignment was put off: the test's nodes never do that. That blocks came late: assigned ones cannot.

**Test.** `test_training_goes_on_from_memory_when_what_it_began_with_is_lost` in `tests/simulation/test_search.py` failed first, for both files. The fault test is unchanged.
