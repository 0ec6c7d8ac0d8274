# Run twice, the weekly script started from its own week and overwrote it

Status: fixed. Cases: restore-6a, restore-6b.

Found by independent testing of backup and restore (model-run). A growth of 33% became 0%, and a second run that did not converge replaced what `latest` pointed to.

**Cause.** `latest` stood for "the week before", and `wait --out` writes before its status is known.

**Fix.** The script keeps a link `before`, which moves only when `latest` is another week, and exports only after `wait` has succeeded.

**Test.** `tests/cli/test_weekly_reruns.py` runs the printed script five times.

**The fix was short.** A second independent tester (model-run) ran the new script in a week that the old one had done. There was no `before`, so a cold fit replaced the warm one with status 0.
The script now ends with 2 if the week had a warm start and `before` is missing, and says what to link. It does not guess the folder, since the old script also left weeks that had not converged. The same test covers it.

**Cost.** Users must copy the script again.
