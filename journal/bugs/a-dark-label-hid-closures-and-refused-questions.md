# A dark label hid real closures, and had questions refused

Status: fixed. Cases: none.

**Found by** independent testing (model-run) of [the fix for declared outages](an-outage-was-reported-as-a-change.md). Of these, only the weights of `track` were in a release.

| How it showed | Cause | Fix |
|---|---|---|
| With one of 12,000 stations dark, `anomalies --by fare` was refused as too large. | The whole mode was added to the margin. | Where it does not fit, the dark labels are filtered out of every input and model, and named. |
| The same question refused a baseline without stations. | Every result was asked for the added mode. | Its cells are spread over that mode as the input's are. |
| A station that was dark from Monday to Thursday was shut a week later, and there were "no anomalies". | Its doubt ruled out all its cells. | Cells that no outage touched are judged. |
| If it was shut all week, there was not even a note. | What was left out was measured by the input, which had nothing there. | It is then measured by the model. |
| The report gave -1.0% for that week, and not -15%. | The same threshold. | A label that had counts, and has none now although it was observed, is compared. |
| `report` refused e85b66e's warm results with a timed `--unknown`. | Their doubts were worked out after the dates had been hidden. | They are worked out before. |
| With `time:date`, `track` gave a dark Wednesday as weights that were 14% lower. | It looked only at the modes whose patterns it compares. | A shorter period's missing weekdays count too. |
| `track` printed its notes as Python warnings. | The command did not catch them. | It does. |
| `anomalies --earlier` took any Delta table with the fitted version's number. | A wrong total only made it fall back on the model. | That is refused. |

**Options.** The nodes could sum by "dark or not". That changes their request, and this week's outages at other stations would need shares within the lump. A filter needed nothing new.

**A wrong guess.** `dates_tell_length` seemed to guard all of the fix to `track`. It is meant only for results without a mode of days, and two tests failed.

**Tests.** tests/cli/test_beside_unobserved.py.

**Cost.** With a filter, each earlier input is summed twice, since its whole total tells that it is the right one. That was not timed. The filtered labels' observed days are then not judged. A baseline that lacks the filtered mode keeps those labels' counts. The report still leaves out a mostly dark label that falls, but not to nothing. Another Delta table passes if its total is within 0.1%.
