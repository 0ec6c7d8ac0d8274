# Remarks were taken for unstored columns

Status: fixed.
Cases: none

Found by independent testing of the fix in `one-gates-outage-darkened-its-station.md` (model-run). A row with `status=mended` no longer ended an outage if the taps had a `status`: 2,422 of 2,774 taps. A later file with a column `comment` voided stored outages that had such a remark. So did an upgrade, if a key column had the remark's name.

**Cause.** Whether a column held remarks was decided anew by each fit, from a set of names that grew.

**Fix.** A name that the stored list uses for remarks never joins that set, and key columns join it at an add. The only later row on an outage that is open, or that was listed without the column, speaks of that outage.

**Tests.** `tests/cli/test_said_and_stored.py`. The upgrade was run only by hand, on a dataset of e85b66e.

**Cost.** One gate's row ends its station's open outage if both began in the same second, as in e85b66e. A dataset of that release whose list has `gate` goes on taking it for a remark.
