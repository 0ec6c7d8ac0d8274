# An add took a file that may have merged `07` into `7`

Status: fixed.
Cases: none

**Found by** independent testing of the fixes (model-run), as a lead.

**How it showed.** One file had the stations `07` and `7`, and the next had `7` and no leading zero at all, as after a spreadsheet. A fit of both refused them. The adds took them, in either order.

**Cause.** A fit weighs each file's own sample of labels. A dataset keeps only signs, and the sign that one writer keeps the two apart excused all files.

**Fix.** If the signs show such a pair, and also a batch of short numbers without zeros, the nodes look up which of the add's files have a padded label, and which have only its bare twin (`protocol/changes/lost_zeros.py`).
Earlier files are looked at only by the add that brings the first pair. `--allow-overlap` admits the file, since `--exact-labels` cannot begin after the first add.

**Not taken.** Refusing by the signs alone would refuse a late file that has only station `8`.

**Test.** `tests/cli/test_zeros_across_adds.py`.

**Cost.** Such a dataset has that column's labels read again in each add. It was not timed. Others pay nothing.
