# The report and the dashboard misled or left things out

Status: fixed.

**Found by** independent testing (model-run) at `6a687fa`. The fixes were looked at in headless Chromium.

| How it showed | Fix |
|---|---|
| Eight of ten components of the bike trips shared a title with another | Each adds the label in which it is furthest ahead of its namesakes. The largest label would not do, since two had the same hub. A first version took the largest lead in any mode, and called a component "Subscriber" that was 59% customers; so places come first. |
| "0 bikes" for 17% of the trips | No bike had 35% of its trips there. The page then says among about how many it is shared. |
| An origin and a destination looked alike | Labels get their mode's name where two modes are drawn alike |
| An index of over 1,000 stations did not print | It prints, and comes last. Two of 1,500 made a report of 29 pages. |
| A closed station went unmentioned where stations were the longest mode | A public long mode of up to 100,000 labels keeps its earlier factor |
| Over twelve windows a component became another pattern unremarked | Warm starts [hand on its first self](../after-the-fit.md#drift) |
| The calendar's caveats came before the changes | They follow them. In the bike trips' half-years at rank 10, one component still cannot be told. |
| The dashboard's queue, jobs and failures stopped in silence | Each says how many more there are |
| A job lost its card as it ended | Cards went by the time of submission, and now go by that of the end |
| Selected text was cleared every 2 s | One script, admitted by its hash, renews the page in place and waits while text is selected. The page says when it is stale. Without scripts it reloads as before. |

The dashboard also has a banner for what is down, and sorts nodes by their numbers.

**Tests.** `tests/client/test_report.py` and `tests/cli/test_dashboard_page.py`. No test runs the script in a browser.
