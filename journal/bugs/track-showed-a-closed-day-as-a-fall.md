# `track` showed a closed day as a fall

Status: fixed.
Cases: none

**Found by** independent testing of the analysts' figures (model-run).

**How it showed.** One closed or dark day of 14 lowered the weights by 5 to 10%. Only the page said that the periods differed in length.

**Cause.** `track` asked only whether a period had some date of each weekday.

**Fix.** Dates that a period lacks within its span, and that another period has, count as unobserved. A component with over 5% there gets no weight, as in a single week. A note gives both numbers of days. Weights are not scaled, so each remains its result's own.

After `strip --omit-mode station`, a dark station was a fall of 13%, since its doubts went with the mode. The copy now records that the mode had such a label, and that result gets no weights.

**Test.** `tests/cli/test_closed_rows.py`.
