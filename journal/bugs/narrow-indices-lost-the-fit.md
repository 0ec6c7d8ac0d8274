# Coordinates with narrow indices were fitted and could never be exported

Status: fixed.
Cases: clients-11

**Found by** independent testing of the clients (model-run). uint8 indices with a shape of 300 converged, and then: "Integer value 256 not in range. The finished fit is kept nowhere".

**Cause.** Every index below the size gets a row, whose label has the type of the input's indices.

**Fix.** `Coordinates` widens its indices to int64 if the shape needs it. Otherwise they keep their type, so that results which could be exported stay as they were.

**Test.** `test_a_shape_beyond_the_indices_type` in tests/cli/test_cells_in_memory.py.

**Cost.** None. A job that an earlier release has stored in this state must be submitted again.
