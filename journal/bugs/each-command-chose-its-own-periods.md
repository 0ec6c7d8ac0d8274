# Each command chose its own periods

Status: fixed.
Cases: analyst-4, the pages' faults 3, 7 and 10

**Found by** model-run tests of 94699a4e.

| How it showed | Cause | Fix |
|---|---|---|
| `track` gave +52% for weights that differ by 4.5%. | Only dates before the later window counted as earlier, which was one week of the first. | The first period is taken whole. |
| Half a year was held against 12 weeks, scaled up and called observed. A rise of 14% read as flat. | The earlier side was cut at 12 weeks. | It may be as long as the later side. The page says when it is a mean. |
| The gateway's table had another period than the report, gave no limit, and called an hour "92". | `changes` had its own choice of dates. | That is deleted, and `counted` chooses for all. The page has the limit and the hours' names. |
| "The whole input" meant its newest week. | | It says "the period". |

**Cost.** `changes` of a month that follows its warm start now compares the month, and not its last week. Where `track`'s windows overlap, both sides share days, so the interval is wider than it need be.

**Test.** `tests/cli/test_what_is_compared.py`, and the pages' test in `tests/gateway/test_privacy.py`.
