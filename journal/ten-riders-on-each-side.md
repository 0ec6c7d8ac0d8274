# Ten riders on each side

**The problem.** The manual says that a compared label needs ten riders in each period. A fit counts riders over its whole period, and the weekly schedule's window holds both sides. So a closed station's only card of the newest week was shown, also for single days (analyst-9, gateway-10a).

| Option | What it gives | Why not |
|---|---|---|
| Keep up to ten riders' hashes for each label and day, while loading | The exact answer for any dates | The tensor has folded the dates away, so each loader would have to do it, in C. Not built. It is the right end state. |
| Keep each label's nine largest riders' sum | A side with more has ten riders for certain. | Chosen in the end. See below. |
| Demand more than nine riders can make at 200 rows a week | Certain, from the sums alone | It withholds every station of under 1,800 taps a week, which is most of the cases' 30. |
| Demand that both sides be alike | Nothing | In gateway-10a one rider has 24 taps a week, and the newest week about 64. |
| Use the fit's count where a side has all the counted rows. Elsewhere demand a day with over 36 rows, and more than the busiest card has. | Exact for a warm start of a whole week. In a window it withholds stations of under about 200 taps a week. | Chosen first. It still serves for days without that sum. |

The choice rests on an assumption: that a rider makes at most four rows a day at one label. Nine riders with eight a day were shown, and so were five with 25.

## The nine largest riders' sum

Counting riders by day is out of reach, since the fastest loader takes its sums ready-made from a dataset's files. So each block now finds each label's nine largest riders, and the shard's owner merges them. Blocks that share riders add theirs, which can only be too high. The sum is rounded up to one byte, which takes the place of the truth in `common_labels`. So it needs no new record, and tells nobody's exact count.

A large block reads only its busiest riders, with about two million entries, and takes the next one's total as the bound for all others. For 60 million generated entries and two modes that took 0.03 s of a core, and the bound was 1,323 taps. Nothing was run at full size.

| Riders, stations and weeks of `generate` | Rows of the table, by the assumption | By the sum |
|---|---|---|
| 2,000, 30, 5 | 27 | 29 |
| 5,000, 60, 4 | 58 | 59 |
| 4,000, 30, 8 | 29 | 28 |
| 20,000, 300, 8 | 276 | 262 |
| 4,000, 100, 8 | 69 | 55 |

The first version handed a whole block's arrays to C. A block that is kept in pages has none, so every fit in little memory failed until that was mended, within the hour. We had run only the tests of comparisons.

A card for cash fares would withhold every station, so a giant that is at most of them is passed over.

**What still rests on an assumption.** A label with over 1,800 taps a week, and nine times its busiest card's, is shown whatever the sum is. The old rule still serves for a warm start's handed-on days, and for results of earlier releases.
