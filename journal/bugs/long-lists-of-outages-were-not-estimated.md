# The memory for a long list of outages by card was not estimated

Status: fixed.

Found in the project's own records. Where `--unknown` names many of the long mode's labels, their observed shares take up to five copies of those rows. A node left room for two. For 100,000 cards at rank 32 that was 26 MB, where 54 were allocated.

**Fix.** It leaves room for three more copies of as many rows as the list may name, and spills more of the rest. The copies themselves cannot be spilled. No whole fit was measured, nor the cost of the earlier spills.

**Test.** `tests/model/test_room_for_outages.py` holds the estimate against the allocations. Three of its four cases failed before.
