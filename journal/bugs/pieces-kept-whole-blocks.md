# Small ranges kept whole blocks in memory

**Status:** fixed.

A node joined its ranges in place, and a view keeps its whole array. A node that brought a lost block back, and kept a few of its slices, so kept all of it, and another after the next loss.

We ran the deal and the join alone, for eight blocks and 41 losses and arrivals in turn. One node came to hold 4.6 blocks for a share of at most about 1.2. No real node was seen to run out of memory by it.

Now only the largest of a node's own pieces stays in place, and the others are copied. The most is then 2.0 blocks. A node with one piece of its own copies nothing, as before. `test_joining.py` has the case.
