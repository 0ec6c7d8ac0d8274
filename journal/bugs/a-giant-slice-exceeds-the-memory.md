# One giant card takes a fit over `--memory`

Status: open. The result is right, but where a cgroup enforces the size, the node would be killed.

Found by independent testing (model-run). Two fifths of the cards of 100 million taps were renamed `CASH`. With `--memory 2GB` the four nodes' peak was 2,695 MB, against 3,439 with ample memory.
With 13 million taps, one node and 470 MB, it was 550. Each ran once, and all verified. Without that card, by `--where card!=CASH`, the large fit took 1,322 MB.

**Cause.** Tiles are spilled, but `BlockOpener.open` takes a bucket whole, and a slice lies in one bucket. Its tiles, two sorting buffers, the marks and the entries are then in memory together.
The estimate knows only a block's rows, and not its longest slice's, so the job is not refused either.

**Options,** of which none is built.

| Option | Price |
|---|---|
| Open a long slice in ranges of the next mode | Its tiles are read once a range. Rows of one key may differ in that mode, so keys need a pass of their own first. |
| Sort it in spilled runs, and merge them | A second path through settling, counting equal rows and writing cells |
| Refuse by the longest slice | It stops jobs that finish today wherever the size is not enforced. |

**Test.** `tests/tensor/test_giant_slices.py` has the expected failure, beside the same rows on many cards, which pass.
