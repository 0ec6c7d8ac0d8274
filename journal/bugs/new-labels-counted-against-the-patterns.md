# In `track` and `score`, labels that are new in every period counted against the patterns

Status: fixed.

Found by independent testing (model-run), with other modes than cards, stations and hours, and with fewer cards than hours.

| What happened | Cause | Fix |
|---|---|---|
| On the Hangzhou metro all four components had "drifted" to 0.5, with stations alike to 0.98 or more | Its days are numbers, so they were compared, with a cosine of 0 | A mode is left out if some result has none of the first's labels. The command names the modes that count. |
| `track` compared the cards | Only the long mode could be riders | So is a mode called card or rider |
| The same taps four weeks later scored 0.56 against 0.88 | A mode of weeks was held still, and each new week took the mean row, though one had two days | Weeks and months are fitted, like the riders |
| `score` refused a stripped result | A warm start could lack only its longest mode | If that one is fixed, it may lack another |

Numbered days that overlap the first result's in part still count in `track`. Give them as dates.

**Tests.** One for each, in `tests/client/test_track.py` and `tests/cli/test_fixed_modes.py`.
