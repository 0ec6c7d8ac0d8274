# A late file in a feed's second dated folder needs a word

Status: fixed, by [a declared order](../the-order-of-a-datasets-files.md#a-declared-order). A file's place is its path at its add, so neither case is asked about. The expected failures are plain tests now. The rest of this page is about `fe49e0b7`.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it shows.** `2025-03-08/2025-03-07.csv` is added and deleted. Then `2025-03-09/2025-03-05.csv`, which shares keys with it, is refused as a possible move. The message offers `--moved` and `--allow-overlap`. e85b66e took it. It is not asked once two such folders are stored.

**Cause.** `Series.has_both` doubts two dated folders whose files' dates are in the other order.

**Why it stays.** The add sees the same paths and bytes if the first folder was renamed to the second. The stored rows count then, and otherwise the new ones, so no rule is right for both. Without the question, a renamed folder loses its corrections in silence, which is worse.

The same holds in one folder. If `2.csv` is gone and `1.csv` shares its keys, then either `1.csv` is late, or `2.csv` was corrected and renamed. [Looking on the client](a-late-uploaded-file-needs-a-word.md) helps neither, since the file is nowhere.

**Tests.** The last two in `tests/cli/test_untidy_feeds.py`, expected to fail.
