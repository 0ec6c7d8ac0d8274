# `assign` divided a dense slice by other slices' values

Status: fixed.
Cases: none

**Found by** a model-run test of `assign`. With 20 cards of one tap among the input, six busy cards' shares went from 0.33 to 1.0, or the job failed with an `IndexError`. 94699a4e has it too.

**Cause.** `alike_patterns.shares` first takes the values of the long slices alone, to see which are dense. It then read a slice's values from that shorter array, at its place among all entries. Every test had only dense slices or only short ones.

**Fix.** It reads them from the block. That costs nothing.

**Test.** `test_a_dense_slice_is_divided_as_well_among_short_ones`.
