# Whose options hold

**The problem.** One `InputOptions` held a command's word, a result's and a dataset's, and [the oldest could win](bugs/options-forgot-where-they-came-from.md). The order is now the command, the dataset, the result. Outages were the hard part. The first two options were only reasoned about.

| Option | Verdict |
|---|---|
| Join the inherited list as the earlier one | Once a drop prunes the ended outage, the result's open row has no rival, and holds again. A fit's own correction would be undone a week later. |
| A warm start on a dataset inherits no list | It loses the lists that were given to fits, which the manual promises to keep |
| **Note each row's origin** | Chosen |

A row from a dataset is never handed back to it. A row from a command notes a hash of what the dataset then said of that outage, and holds until that changes. The origin is one more column of the packed list, so `strip` and `erase` needed no change.
Results of e85b66e have no origins. Against the dataset's rows [an open outage loses, and two ends must agree](bugs/the-upgrade-reopened-an-outage.md). Those without an end that begin before its first kept day are let go with a note, since their end may have been pruned. At first rows with an end were let go too, in silence, which lost a fit's long closure (erasures-6).

A dataset's filters are added to a result when it is exported, and not to the job, since they may name columns that are not stored. A list of `--leave-out` is recorded as a `--where`, because its column may be no mode of the fit.
At first they were also applied to any dataset that lacked them. That put the result before the dataset: one that was begun again without a filter was fitted with 3,030 of 6,000 taps, and another that did not store the column was refused (erasures-2, erasures-8). They now hold only for files, and the report says where two datasets' filters differ.

## Cases that the manual leaves out

- The result of a dataset records the filters of its adds too, and they hold for later files unless a warm start filters the same column. They keep that dataset's `--day-starts`. They name no erased rider, so a fit of files that still have one includes that rider. A dataset goes only by its own, and its `--dated-by`, `--day-starts`, `--key`, `--order` and `--timezone` likewise replace another dataset's. `anomalies` refuses a filter that would leave out over 2% of the result's input, and warns if it cannot tell.
- A label with no exact match in the result is matched across types, case, leading zeros and a UUID's dashes. Later input is refused if it has other modes, lacks the value column, or has a mode in which no label matches, apart from dates and refitted modes. A new column that looks like a count is refused too, unless the fit or the later command has `--count-rows`.
- A fit's own list of outages replaces the dataset's rows with the same labels and start, and warm starts keep those rows until the dataset's entry changes. If a drop may have removed that entry, the warm start is refused until the outage is given again.
- Options on the command line come first, then those of the dataset that is read, and then the result's. A warm start does not inherit `--allow-overlap`.
