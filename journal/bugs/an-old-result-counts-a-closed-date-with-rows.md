# An earlier release's result counted a closed date with rows as a day

Status: fixed.
Cases: none

**Found by** independent testing of the fixes to figures and fits (model-run).

**How it showed.** e85b66e fitted a fortnight whose closed Wednesday had 40% of its taps. `expected --per-week` gave Wednesdays about 30% too few, with no note.

**Cause.** That release recorded no strays, so its result does not tell such a date from one that had full service.

**Fix.** When such a result is opened, that date becomes partial (`client/results/old_closed_dates.py`). So `--per-week` leaves its weekday empty, or where the table would sum over it, says to fit the period again. The report and `anomalies` do not judge its days. A weekday that has no other date is unobserved: it is named, and left out.

**Cost.** That also holds for a closed date that had full service. While such a date is partial, a warm start scales nothing to the calendar, and its total is the inputs' own. A copy that e85b66e stripped of its dates tells nothing, and is read as before.

**Test.** `tests/cli/test_closed_rows.py`, on a result edited to that state.
