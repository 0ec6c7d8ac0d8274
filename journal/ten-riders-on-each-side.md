# Ten riders on each side

**The problem.** The manual says that a compared label needs ten riders in each period. A fit counts riders over its whole period, and the weekly schedule's window holds both sides. So a closed station's only card of the newest week was shown, also for single days (analyst-9, gateway-10a).

| Option | What it gives | Why not |
|---|---|---|
| Keep up to ten riders' hashes for each label and day, while loading | The exact answer for any dates | The tensor has folded the dates away, so each loader would have to do it, in C. Not built. It is the right end state. |
| Keep each label's nine largest riders' sum | A side with more has ten riders for certain. | One more pass over all entries, and a new message. Not built. |
| Demand more than nine riders can make at 200 rows a week | Certain, from the sums alone | It withholds every station of under 1,800 taps a week, which is most of the cases' 30. |
| Demand that both sides be alike | Nothing | In gateway-10a one rider has 24 taps a week, and the newest week about 64. |
| Use the fit's count where a side has all the counted rows. Elsewhere demand a day with over 36 rows, and more than the busiest card has. | Exact for a warm start of a whole week. In a window it withholds stations of under about 200 taps a week. | Chosen |

The choice rests on an assumption: that a rider makes at most four rows a day at one label. Nine riders with eight a day are shown, which `test_a_window_has_no_figure_of_under_ten_riders_in_its_newest_week` marks as an expected failure. One rider needs over 36 taps on one day to be shown, and under 200 a week, since a busier card is counted.
