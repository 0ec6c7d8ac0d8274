# `score` took closed dates off twice

Status: fixed.
Cases: none

**Found by** independent testing of the fixes to figures and fits (model-run).

**How it showed.** A fortnight with three closed dates scored 0.902 on its own input, where its fit was 0.945. No release had this.

**Cause.** [An earlier fix](score-held-a-closed-date-against-the-patterns.md) scaled rows that already lacked the result's own closed dates.

**Fix.** The scale is the input's open part over the result's. Both come from the jobs' summaries, so they include strays and a dataset's closed dates.

**Cost.** Those two are known only after the job, which then runs once more. A stream with strays is refused.

**Test.** `tests/cli/test_closed_rows.py`.
