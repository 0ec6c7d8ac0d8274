# An id that was wrapped for a spreadsheet became a second rider

**Found** by a model-run test of 94699a4e: case public-18. Beside a plain file, `="1007"` and `1007` were two cards.

**The fix.** The reader of delimited text takes the wrapper off, in any column, unless `--exact-labels` is given. It looks only in blocks that have a `=`.

**What stays.** A dataset of an earlier release may hold the wrapped labels, so it keeps reading them as written (`reader_edition` 9). Its signs do not say which form it has, so a feed that changes form is not noticed there. Teaching `loosest` the wrapper would have changed the digests by which erasures are stored.

**Test.** `test_cells_that_are_wrapped_for_a_spreadsheet_are_the_plain_ones` in `tests/tensor/test_spellings.py`
