# Outages and grids: fit only what the method gets right

**The problem.** Five cases gave a wrong level or a false "converged" beside outages or under a log link. Each remedy gives up a case that the method cannot fit, in place of a further correction.

| What was wrong | Other options | Now |
|---|---|---|
| Without a mode of hours, every minute of an outage weighed alike. Dark mornings gave 10,184 taps for 11,955. | Estimate the hours' profile from the other days, which is a second model that nobody checks | A day within which an outage begins or ends is wholly dark for its labels, and its other rows are left out. A trial of that rule gave 11,861. |
| On a grid that splits slices, [a rarely observed row stayed low](bugs/a-rarely-observed-row-stays-low.md), and [a log link diverged](bugs/a-log-link-diverges-on-vast-slices.md). A cash card with 0.5% of the taps is enough for the default grid to split them on 512 blocks. | Those pages have the attempts to mend the steps. | With a mask or a log link, the default grid keeps slices whole. A given grid that splits them ends as `stopped`. |
| A dataset that was begun again got its old open outage back from a warm start, and a station vanished. | Compare the datasets' ids, which mends one trigger | No command takes a dataset's outages from a result. |
| [`huber` filled in too low](bugs/a-small-threshold-fills-in-too-low.md). | See that page. | `expected` gives no level for a label of which under half was observed. |
| Outages were spread over a column that is always a day later, such as a day of settlement. This was a lead, and it was real. | | A mode whose dates lie within a week on one side of the rows' own, in nine rows of ten, is refused beside `--unknown`. |

**What whole slices cost.** We timed the load of 14 million taps of a million cards, of which one card had 40%, with one outage, on 8 nodes. The host was running the test suite, so these alternating runs are rough.

| | Grid | Load, s |
|---|---|---|
| `fe49e0b7` | 4 x 2 x 1 | 0.94, 1.70, 1.61 |
| Whole slices | 8 x 1 x 1 | 1.62, 1.94, 1.57 |

All of that card's rows now go to one node. With many more nodes that node's share does not shrink, so the gap will grow. That was not measured.

## A dark weekend

Without a mode that tells the weekday, days still weighed alike, as minutes had. With weekends at a third of the other days and `time:hour`, one dark weekend made a station's level 24% too high over one week, 10% over two and 4.6% over four. At a station that is busy on weekends it was 22% too low over two.

| Option | Verdict |
|---|---|
| Weigh each day by all stations' taps | Not built. It has the wrong sign for the station that is busy on weekends, and knows nothing of a weekend's other hours. |
| Weigh each day by the label's own taps on that weekday | Not built. It needs the mode that the fit lacks. |
| Darken the whole week | It leaves out 168 hours for an outage of two. |
| **Darken the outage's hours on every day of its week** | Each weekday loses as much, so the weight is right for any weekly pattern. Both stations come within the test's 4%. |

Three cases are refused, with the words to type: the rule leaves nothing of a label; it empties an end of a period that is not named; or the observed days are unlike the period's, as three days of ten are. The last goes by the total variation between the two mixes of weekdays. Its limit of 6% lets whole weeks stand for any month, so such a level can still be off by 6% of the gap between the busiest and the quietest weekday.

**That limit is now 1%.** In 20 days, one dark Saturday left a station that is busy on weekends 7.2% too high, and another 3.2% too low. With `time:weekday` added, at rank 6, both were within 0.4%. At rank 3, which is too low for those patterns, the first was 9% too low. No choice of days to leave out has a month's mix of weekdays, and a station's own mix, from its sums by day, is not that of its cards or its hours. So a month with an outage, whose skew is 1.4% or more, is refused with the mode to add.
