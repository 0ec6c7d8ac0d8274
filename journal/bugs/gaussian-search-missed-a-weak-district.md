# `gaussian` converged 2% short, with a weak pattern missing

Status: fixed.
Cases: fits-18b

**Found by** the suite, on about one seed in twenty, and again by independent testing of the fits (model-run).

**Cause.** Least squares draws a random component to a strong pattern. All four first trials could miss the same weak district and split another. Four equal scores end a search.

**Fix.** A first trial grows and prunes twice. Whenever there is a model, half of the fresh components start at the largest residuals of slices that it explains least. On 12 tensors with 6 seeds each, one fit was short before and none is now.

**Test.** `test_the_search_finds_a_weak_district_that_every_random_start_misses` in tests/benchmarks/test_suite.py.

**Cost.** A first trial takes twice as long. Those 72 fits took 21.7 core-seconds against 20.8, since fewer generations follow.
