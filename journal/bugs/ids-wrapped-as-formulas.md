# An id that was wrapped for a spreadsheet became a second rider

**Found** by a model-run test of 94699a4e: case public-18. Beside a plain file, `="1007"` and `1007` were two cards.

**The fix.** The guard on two spellings knows the wrapper, and refuses an input or an add that has one id in both forms. A feed that wraps all its ids is read as before.

**What failed.** I first took the wrapper off in the reader of delimited text. A new tester broke that in four ways. Beside Parquet with the same wrappers, 900 riders became 1,800. A list to leave out missed its rider. So did the hashes of an earlier result's list. An earlier dataset's lookup was refused. A new spelling must reach files, lists, tables and stored hashes at once, and a refusal needs none of them.

The guard then knew only digits, so `="C00012"` beside `C00012` was still two riders. A wrapper now has a sign of its own, which puts every label of that column in doubt. That at first refused two wrapped ids which differ in case; two wrapped ones are now never a pair.

**What stays.** A dataset of an earlier release has no sign that its labels are wrapped, so plain ones pass until another wrapped file comes.

**Test.** `test_ids_that_are_wrapped_for_a_spreadsheet_are_refused_beside_plain_ones` in `tests/tensor/test_spellings.py`
