# `anomalies` goes by days of issue if most cards are used on that day

Status: fixed.
Cases: none

**Found by** independent testing of datasets (model-run). The modes were `issued,station,time:hour`, with `--dated-by day`, and 60% of the rows were on their card's day of issue. A closed station was expected at 3,626 taps for 5,230, with a warning about days of issue. In the test it is 901 for 1,568.

**Cause.** [A mode of other dates](anomalies-went-by-days-of-issue.md) is told from a service day by a share of a half: of its rows, or of its labels if the fit took them as text. These days of issue pass as service days.

**Tried.** We took a mode of dates for the clock only if all its labels lie in the result's period. The test then passed. But a service day lost its clock, since the first night's rows belong to the day before the period. An ordinary weekend was then listed, at 2,000 taps for an expected 4,857, and a closed station was expected at 1,527 for 1,899, where the present rule gives 1,879. It did not land.

**Fix.** [The user declares it](../declared-columns.md).

**Test.** The last of `tests/cli/test_second_dates.py`.
