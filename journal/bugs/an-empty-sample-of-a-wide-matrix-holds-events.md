# `transform` gives an empty sample of a wide matrix many events

Status: open.
Cases: none

**Found by** independent testing of the fixes to figures and fits (model-run).

**How it shows.** A matrix of 20 by 300 has about 250 events a sample. Under `poisson-log` at rank 4, an empty sample's row holds 16 events. In e85b66e it holds 26.

**Cause.** Not traced, and no fix was tried.

**Test.** An expected failure in `tests/model/test_lone_slices.py`.
