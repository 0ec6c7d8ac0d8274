# The fixes of comparisons left out too much

Status: fixed, but for the cases under "Open".
Cases: t8-1 to t8-5, t8-7, t8-8

**Found by** a model-run test of 8daa0e28. The first three and the last two came with bf27a371 and its sequel 1117fb8f, which mended [unobserved hours](hours-that-nobody-observed-were-falls.md) and [odd days](one-odd-day-set-the-ordinary-level.md). Each of its rules was tested on input where it should apply, and none on input where it should not.

| How it showed | Cause | Fix |
|---|---|---|
| With `--day-starts`, a concert's 3,000 taps on Sunday night vanished. | The last night was held against all others, those of Friday and Saturday too, and lost its last hour with rows. | It is held against its own weekday, and an hour with a row is never left out. |
| After Christmas and New Year, the ordinary Thursday was left out, and Thursday read +149%. | Two holidays were the median of three. | The later side's day has a vote, and at a tie nothing is left out. |
| One station's outage of an hour gave "no anomalies", though a fare had halved. | The hour was widened to every day, as a fit needs it, and any marked hour took a cell's whole week. Without dates it marked both periods whole. | An outage that the fit passes over keeps its own times. A cell is judged if at most 4% of its hours are touched, and `anomalies` says how much it leaves out. Without dates, an outage of all labels marks nothing, as in 94699a4e. |
| `anomalies --by hour` listed the hour that the clocks skip. | Only the week's hours were marked, and no mode of hours. | That mode's label is marked too. |
| `track` called all components drifted when `007` became `7`. | Sums, patterns and cosines joined labels by their text. | All three match them as a warm start does. |
| `anomalies` expected seven days of a dataset that is closed on Sundays. | The input's length lacked the closed dates that the result's had. | It takes them from the dataset's sum. |
| A district read +132% after an outage that covered a whole window. | Such an outage marked nothing, though the window's sums are handed on and tracked. | Only one that began twelve weeks before the period marks nothing. Until then, a fit without stations or districts cannot tell. |

**What failed.** The bound of 4% alone did not mend the third: one hour, widened to seven, is 4.2% of a week.

**Open.**
- A result does not record whether its input went on after the period. So a last night that really had no service is left out. The hour in which an input is cut, and two kinds of long outage, [are mended](what-still-read-as-a-change.md).
- `anomalies` with three baselines still goes by their median alone.

**Test.** Eight tests in `tests/cli/test_what_is_compared.py`, from `test_a_last_night_that_is_shorter_than_the_weekends_is_counted` on. Each failed before.
