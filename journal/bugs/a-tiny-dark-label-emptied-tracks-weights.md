# A tiny dark label of an omitted mode emptied the weights of `track`

Status: fixed.
Cases: none

**Found by** independent testing of the fixes to figures and fits (model-run).

**How it showed.** A station with 0.07% of the taps was dark. After `strip --omit-mode station`, that week had no weights. No release had this.

**Cause.** [An earlier fix](track-showed-a-closed-day-as-a-fall.md) counted any dark label, whatever its size.

**Fix.** `strip` and `track` pass over dark labels that had under 5% of each component in the warm start.

**Left.** The weights stay empty where the result cannot tell the size: after a cold start, in an outage's second period, and where the fit itself omitted the mode.

**Test.** `tests/cli/test_closed_rows.py`.
