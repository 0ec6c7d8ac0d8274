# One record of what a result observed

## The problem

The report, `anomalies`, `track` and `expected` each worked out for themselves what had been observed, and each took some outage for lost ridership. [The bug's entry](bugs/an-outage-was-reported-as-a-change.md) has the figures.

## The options

| Option | Outcome |
|---|---|
| Trust the filling, and trim the earlier factor of labels that are dark now | That was e85b66e. It knew only this week's dark stations. |
| Hand the earlier week's mask to the warm start | Not built. It may have 16 million cells, and would travel in the ledger. |
| Widen every threshold by the dark share | Not built. One dark day would hide any change under about 20%. |
| A number for each label: the part of its count that is filled in | Chosen |

## The design

`client/results/observed.py` works the numbers out at the export, from the list and the load's margins. A label with half or more is cut from both models, which is exact for a product of factors. A smaller part only raises that label's threshold. A weekday without a date is cut in the same way.
The job's record carries one byte for each earlier row, and only the export joins them to labels. An earlier release's result gets its numbers from its list when it is read.

`anomalies` must leave a dark station out of a sum by fares too. So it sums by that mode as well, and adds up afterwards. Where that margin would be too large, it [filters the station out](bugs/a-dark-label-hid-closures-and-refused-questions.md).

**A date that is there only in part** counts by its rows over those of its weekday. Weight 0 would have put late rows in cells that were "never observed", and most losses divide by that weight. The layout records the shares, so earlier results verify as they were fitted.

**A wrong first form.** It doubted every component by all the taps at a station that was back. That hid a real fall of 8% beside it. Now those taps are taken out of each component's count, and half of them stay as doubt.

## What is a guess

Without a mode of hours, an outage within a day counts three times its minutes. A rush hour can have more.

## The check

tests/cli/test_unobserved.py has eight kinds of gap under four kinds of time modes, from files and datasets. Of its 32 combinations, 24 passed at first. Four showed that a dataset's sum by fares lost the list's column. Four asked for a period's sum where an average week was meant. Twelve run with the other tests.

## Cases that the manual leaves out

- If the mode of unobserved labels is not in `--by` and is too long to add, `anomalies` names them and leaves them out of all periods. If `strip` withheld one, no label that the copy lacks in that mode is judged.
- A label that a stripped copy lacks may be one that `strip` withheld. `anomalies`, `track` and a warm start do not compare it, unless its share is over four times that of all the withheld ones.
