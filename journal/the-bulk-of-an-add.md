# The bulk of an add stays packed

**The problem.** An add unpacked every new row into columns of 64 bits, and took all of them through the matcher and the contests. With late, repeated and corrected rows it copied them several times more, although only 1.4% of them could meet another row.

**The rule.** A row is *special* if it may equal another, be dropped or be erased, or is of another week. Only those are unpacked. The others are sorted by card while packed, and go from their words to the file's columns. A special row that survives returns to its place, so the files are no more than before.

One process writes one node's week of 10.6 million taps beside two stored weeks, on a crowded Xeon. These are processor seconds of three alternating runs against `cc46a29b`, without making the tiles and without the disk. Both sides counted the same rows.

| Feed | Before | After | Bytes a row, before and after |
|---|---|---|---|
| Clean, without a key | 0.58 to 0.68 | 0.52 to 0.71 | 5.718, 5.716 |
| 1% late, 0.2% repeated and 0.2% corrected, without a key | 2.18 to 2.75 | 0.80 to 1.01 | 5.717, 5.714 |
| The same with a key that rises with time | 2.84 to 3.45 | 1.17 to 1.35 | 10.222, 10.216 |
| The same with a random key | 5.69 to 6.24 | 2.12 to 2.34 | 13.736, 13.719 |

**A clean feed gains nothing.** What it saves pays for [the file's sums](opening-a-window.md), which take 0.12 s. We had expected more, from a profiler that inflated the old code's many calls. A prototype without checks, keys or sums takes 0.3 s, with the numbering of its cards.
In the other rows the new code also gets one tile a bucket where the old got two, which is a change of the shuffle.

| Step, in single runs | Without a key | With a rising key |
|---|---|---|
| Before | 2.3 to 2.6 | 3.6 to 4.3 |
| Only special rows are matched, but all are still unpacked for the writer | 1.9 | 3.0 |
| Columns are packed straight from the words, ranges are four times as long, and a station's tags are hashed once | 1.05 | 1.7 |

## Keys that do not rise

A key is special if it lies within the range of the stored ones. For random ids, or a counter for each card, that is every key, and each stored row of each card was unpacked.
Now two tables of bits sift them. New rows set the first, stored rows that find their bit there set the second, and new rows that find theirs there are special. A row's bit lies near the place of its card's hash, so the tables are walked through once. That takes about 7 ns for each row that passes, and the stored keys must still be read.

## Options that were not built

| | Why |
|---|---|
| A file of its own for the special rows | Simpler, but a third more files in the record |
| Longer steps of unpacked rows, to share the contests' fixed costs | 53 MB of columns a step would leave the cache on all cores at once. |
| A bulk for each week | An add of many weeks still unpacks all but its largest. So do rows without dates, long keys, and times to the minute beside stored rows of their days. |

The first version told returning rows by their lines, which do not travel without a key. A giant card's rows were then taken for returning ones, and lost. The seeded histories with giants found that before it was merged.
