# A file's size decided whether it was edited or corrected

**Found** by model-run testers, [in two rounds](a-second-tester-of-the-fixes-of-adds.md).

**How it showed.** With `--order added`, after any erasure, other bytes under a stored name may be that file without a rider, or a new one. With `--reverts` or after an upgrade, a smaller file with second corrections was skipped, and 2 of 30 files that had lost one line were refused. With hashes, a second correction was always refused, so an inbox with fixed names stopped.

**Cause.** Only the hashes of rows that have lost tell the two apart. Without them the add guessed by sizes and estimates of rows. With them it learned the answer only after its plan was fixed.

**Fix.** The guesses are deleted.
- With `--order added`, a dataset keeps the hashes under `--reverts` too.
- The file is read again. If a row has never lost, the job notes the file's digest and begins again, and the file is a new one, as it would be without an erasure.
- If a row has no hash and might lack one, the add asks: `--edited`, or another name. That is so on days from before an upgrade, after a refill or an unload, and for a row that is incomplete or filtered out. Those last were skipped in silence.

**Rejected.** Taking every such file for a new one whose old rows stay lost needs no second pass. But under `--reverts` it would discard an inbox's true reverts after every erasure.

**Cost.** Such a feed with `--reverts` now stores [23 bytes for a corrected row](../the-order-of-a-datasets-files.md#a-declared-order). An add that meets a second correction in such a file reads its new files twice. Neither was timed. A job's record and a change each have a new field, with a default.

**What stays.** Under `--reverts`, a file that still has all its stored rows, and otherwise only rows that have lost before, is taken for edited, although it may mean to revert them. So is one whose only news are rows of dropped days.

**Tests.** `test_names_that_are_used_again_beside_erasures_need_no_word` in `tests/cli/test_random_feeds.py` failed on all six seeds, and then passed 24. Four tests in `tests/cli/test_known_files.py` that expected the refusal now demand the exact rows.
