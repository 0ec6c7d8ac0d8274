# A fit could not repeat its dataset's list

Status: fixed.
Cases: none

Found by independent testing of the fix (model-run). An add and a fit both gave `--where card!=@staff.txt`. Once a listed card was erased, the fit said that no row has any of the labels. A repeated `--leave-out` was refused even without an erasure.

**Cause.** An erasure takes its hashes out of the dataset's list, and only adds did the same to theirs before comparing. A fit's `--leave-out` was not compared at all.

**Fix.** A fit's lists of both kinds are compared without the erased labels. The result records a repeated one as its own filter.

**Tests.** `tests/cli/test_words_of_datasets.py`.

**Cost.** After such an erasure, one digest for each listed label. It was not timed.
