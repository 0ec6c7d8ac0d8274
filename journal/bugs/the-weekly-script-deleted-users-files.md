# The weekly script, run again in a week, deleted people's files

**Found** by a model-run test of 94699a4e: case operator-3. Notes and tables that people had put in the week's folder were gone, with status 0.

**The cause.** The script exported to `next`, and then ran `rm -rf` on the week's folder. That skipped the check of `--overwrite`.

**The fix.** It moves the earlier folder aside, and removes nothing. It also locks the folder of results, since two runs at once shared `next`.

**Not chosen.** `refresh --out "$week"` has the check, but a repeat would then be refused for a note, and a fit that did not converge would replace a good one.

**The cost.** Each repeat leaves a result on the disk, which `erase` must be given too.

**Test.** `tests/cli/test_weekly_reruns.py`
