# `assign` lost counts, was biased by a long fixed mode, and depended on the number of nodes

Status: fixed.
Cases: restore-15, history-12, and `assign --mode station` among 12 million cards

Found by independent testing of restores, of clients' histories and of the clients (model-run). A card whose rows were new in five or more modes lost up to all of its count.
With 12 million cards, 2.9% of a station's count moved to other components. On another number of nodes a card's row moved by up to 1% of its count.

**Causes.**

- Every entry of the fixed modes was raised to 1e-7. That is near the mean entry of a mode of millions, and its fifth power is under the kernel's guard of 1e-30.
- The kernel raised entries too, to a part of the mean over the labels of the input, and divided by the block's mean value and its columns' sums.
- EM stops at a change of 0.3%, with strides that magnify a rounding. Those scales, and the order of a slice's entries, differ with the number of nodes.

**Fix.** The optimum does not depend on a row's scale. So `model/training/dividing.py` gives every row the same largest entry, and the floor is a millionth of that row's own.
A slice's values are parts of its own total, and its entries are sorted by a hash of their rows and values. Its sums are then the same bit for bit, whatever else is in the block.
At the end the row is scaled to the slice's total, so dropping negligible entries loses nothing. A slice of over a million entries is not sorted, and is fitted to 1e-5 instead.

A tighter tolerance alone was not built: with a few taps and 16 components the optimum need not be unique, so no tolerance would bound the difference.

**Tests.** `tests/model/test_assigning.py`. On the real programs, no count is off by 0.005%, and no row moved by 0.00005% on 2, 4, 5 and 6 nodes.

**Cost.** Each entry is hashed and sorted, and the fixed modes are copied once more. It was not timed.

**Left.** Processors with other vector widths round differently, so a cluster of unlike machines may still differ within EM's tolerance. That was not tried.
