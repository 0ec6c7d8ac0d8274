# Closed and absent dates counted as observed

Status: fixed. Cases: answers-3, answers-8a, answers-8b, answers-11.

**Found by** independent testing of an analyst's quarter (model-run).

| How it showed | Cause | Fix |
|---|---|---|
| 33 taps after midnight on a closed date halved its weekday: 4,318 for 8,604. Now 8,637. | Any row made a date a day. | A closed date with under half a day's rows is none. Nor is an inner date with only the end of a night. |
| 20 late taps gave a dark Sunday 821 for 1,126, and a skipped week 12,054 for 16,020. Now 1,233 and 16,072. | All time from the first date to the last was a cell's. | Each date counts by the part of it that the input has. |
| A day that was dark from 04:00 was refused as missing. | Only dates without any row were excused. | Its night's rows no longer count against it. |

This reverses [a decision](../named-periods.md) that a closed date with rows is a day like any other. With a part `p` of a day, counting it errs by `1 - p` days and dropping it by `p`, so the line is at a half. [A later fix](a-closed-dates-rows-were-its-weekdays.md) allows for that `p`. Two tests of tests/tensor/test_period.py had the old rule, and were changed.

**Tests.** tests/cli/test_later_questions.py and test_unobserved.py. **Cost.** A load with such dates folds its list twice.
