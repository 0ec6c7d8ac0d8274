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

## The fields of `result.json` that only the program reads

| Field | Meaning |
|---|---|
| `weekday_bounds`, `weekday_counts`, `weekday_hours`, `slight_dates` | For comparing periods: each weekday's whole and total dates, its number of dates after `strip`, its covered hours as bits, and a last date that only completes the first |
| `weekday_open_parts` | Where the dates are kept back, the part of each weekday's dates that was not closed |
| `day_shares` | Under `--unknown`, the dates of which the input has only a part or nothing, each with that part |
| `doubts` | By mode, the hundredths of each label's count that are [filled in](../docs/comparing.md#what-was-not-observed): a JSON object, compressed by zlib, in base64 |
| `strays` | The part of `doubts` that lies on [dates which count as no day](../docs/comparing.md#the-period), packed alike |
| `common_filters` | The positions of the filters in `options.where` whose labels ten riders use, so that they are shown |
| `withheld_lists` | By column, the packed sizes of the filters' lists that were withheld |
| `withheld_gaps` | By mode, how many unobserved labels `strip` withheld. Labels that the copy lacks are then not judged. |
| `withheld_parts` | By mode, the part of each component that lay in the rows which `strip` withheld. |
| `on_service_days` | The modes that `--day-starts` has moved |
| `date_orders`, `first_index` | How dates and coordinates were read |
| `unused_labels` | For signed factors, declared indices without an entry, in modes of up to 168 |
| `typed_modes` | The modes whose columns held `integers` or `bytes`, for `erase` to read its lists by |
| `common_labels` | By mode, the labels that ten riders use and that hold no long number, packed like `doubts`. A value above 1 [bounds what nine riders have there](ten-riders-on-each-side.md). |
| `has_personal_times` | No rider had two times, so the dates are private. |
| `erased_indices`, `erasure` | After `erase`: the first index and the size of a mode of coordinates, and a random mark |
| `series` | In object storage, the suffix of the parts' names |

In the `options` of a dataset's result, `dataset_edition` is the edition of the readers that spelled its labels and keys. `borrowed` names the options that came from a dataset, or that only told how an earlier result's files were written.

| Field | Meaning |
|---|---|
| `incomplete_rows` | The period's rows that `--drop-incomplete` took, counted after keys and filters. Rows without their key are counted before the filters. It is null if an earlier release added some of those days to the dataset. |
| `incomplete` | `by_day` has those rows, and the rows that lack only the cell of a `--where`, by days from 1970. `undated` has those without a date: all of the input's, or in a dataset those whose add reaches into the period. `uncounted_days` are the earlier release's. |

`warm_start` also has the earlier result's `spread`, `handfuls`, `incomplete` rows and calendar, what was `read_differently` or stayed `unchecked`, and the `rare_labels` that it hid and this result shows.
