# Sums in results

**The problem.** The report, `result.json` and `track` read changes from the difference of two fitted models. Under the weekly schedule the two windows share seven weeks, so a 30% fall of adult fares was reported as no change. After a declared outage a station that moved by 3% was listed at -25%. Random halves of the bike trips were "no longer the same pattern". [The comparison](comparing-counts.md) needs observed counts, and a report has no input.

**The decision.** A fit sums its rows by day, hour and label while it opens them, and the result keeps the sums. The report, `result.json`, `changes` and `track` all give those to the one comparison.

## Where the sums come from

| Option | Why not |
|---|---|
| Sum the input again at the export | It is a second read, and a dataset may have changed since the fit. |
| Sum the block's entries | They have the hour of the week, and no longer the date. |
| Sum while tiles are opened (chosen) | Keys, filters and outages have been applied by then, and the date is still there. |

Each block sends its tables with its offer of labels to one of about √blocks shards. The owners add them, and save them in the folder of the dictionaries. So commits, copies, repair, making lost labels again and deletion needed no new code. We first meant to put them inside the dictionaries. But every block fetches those, and a lost one must come back with the same checksum, which sums of floats do not promise.

The simulator now checks the sums of every job against its rows, whenever they are committed or made again. It also caught the one cost of sharing that folder: the rebuilding of a masked block took every file in it for a dictionary.

## Which tables

One table of day, hour, station and fare answers every question, and at full size has 145 million cells. So the tables depend on the sizes. Blocks see different labels and cannot agree on a plan without another round. They need not: each plan follows from every plan for smaller sizes, so the owner sums the finer parts down.

A station's outage can be left out of the fares only by a table of both. At full size that has 6 million cells, so only a job with `--unknown` makes it.

## What they cost

`python -m benchmarks.sums`, on 47.6 million generated taps of eight weeks, 12,000 stations and nine fares. It ran on one core of a Xeon whose other cores were overloaded, so single figures are noisy.

| Opening a dataset's block | Without sums | With them | More for each row |
|---|---|---|---|
| Counters of 32 bits, five runs | 0.99 to 1.40 s | 1.34 to 1.56 s | 1.7 to 11.7 ns, median 9.5 |
| The same, prefetched, best of four twice | 0.90 to 0.99 s | 1.34 to 1.55 s | 9.3 to 11.8 ns |
| Counters of one byte, five runs | 1.31 to 1.57 s | 1.43 to 1.77 s | 1.7 to 8.2 ns, median 5.2 |

Alone, the three tables cost 2.3, 1.9 and 0.5 ns a row, and together 10. We guessed at latency, and prefetching gained nothing. They had outgrown the second-level cache. So the counters are now bytes that carry into a wider table.

The rest does not grow with the rows:

| Step | Seconds of one core |
|---|---|
| Packing a block's tables, 1.2 MB | 0.01 |
| Adding seven blocks on an owner, and five owners in the export | 0.07 and 0.05 |
| Writing the files, 4.4 MB | 0.23 |
| The changes of 32 components for `result.json` | 0.7 to 0.8 |

The last two run beside the writing of the cards' factor. At 94 million rows a core, opening would take about 0.5 s longer (computed). Nothing was run at full size. If a refresh must get below 10 s, an add could keep each week's tables, so that only the new week is summed.

## Dividing counts among components

`score` divides each rider's taps, and so needs the riders. Doing that for each of eight weeks would be eight more passes over 3 billion taps. The sums have no riders, but patterns that differ by station, hour or fare can be told apart without them.

Each cell is divided by the components' shares of its rate. Overlapping patterns then take some of each other's counts, and one linear solve for each week undoes that. The solve also gives the variance. Its prior, that a component grows like the rest give or take 100%, matters only for patterns that the tables cannot tell apart, which get wide intervals.

The price is accuracy. On four overlapping planted kinds of card, of which one doubled and one lost 70%, the counts were within 1.5% of the total from a division by cards, and the smallest was 11% off, [mostly for another reason](bugs/components-were-divided-by-the-later-weights.md). Before, the nodes' division was within 0.5%, but it could leave out no cells and see no single week.

Four things went wrong at first.

- **A replaced component spoiled the others' sizes.** Between two fits we use the sum of both fits' patterns, so that neither side has its own noise fitted. When the later fit had given a component to a new pattern, the earlier count of 13,004 read 16,772. Now only the earlier patterns give the sizes once a pattern has changed or a new one is found.
- **`track` saw no drift.** Counts that leave the first patterns belong to no component, so the component only seemed to fall. Drift is now judged with the later fit's patterns too.
- **Small components changed by chance,** in 2 of 12 random halvings of the bike trips. A fit follows about one count of noise for each label. With that allowance none of the 12 did. More smoothing of the patterns left one of the two, and biased small components by up to 9%.
- **A new pattern took its whole station with it.** A station was set apart as a whole before its single hours were tried, so 1,500 planted taps read 1,741, and the components lost a tenth. Pairs of labels now come first, and it reads 1,500.

In those 12 halvings, 99% of the intervals of components held zero, in the report and in `track`. These are the deals that we mended it on.

## What a copy may show

A cell of one day, hour, station and fare can be one trip. So `strip` keeps each mode only by day or by hour. It keeps no sums if it leaves out a handful's component, since the sums less the other components would show that pattern. A mode that a copy lacks takes its outages' days with it, so `track` can tell less of such a copy than before.

Every Parquet file of a result had a column `label`, and our own checks for leaks read it from all of them. The sums' files have one too.

## What went

`results/changes.py`, `comparison.py`, `overlap.py`, `periods.py` and `first_selves.py` of `fe49e0b7`, with the scaling by calendars, the bounds beside partial days, and the threshold of 0.9. Slow drift is now `track`'s alone. An earlier release's `changes` are dropped when it is read, since they were differences of models.

## Two smaller mends

- `score` from a stripped copy with private dates ignored the copy's closed dates: 0.663 where the whole result gave 0.673. The copy now keeps each weekday's open part.
- Under `--ridge 0.01`, `expected` gave 59% of the fitted taps. It now holds the model's sum against the input's, and refuses below 95%.

## Overlapping components took their common fall for noise

The test of a fall without cards passed at rank 16 for one seed in six. Five or six of the 16 components share the pattern that fell, and the verdict took their spread for this week's noise, so neither they nor the total of −12% were listed.
With over four earlier weeks, that spread may now widen a component's variance only to twice what those weeks show. All six seeds then list the fall, and four did with a limit of four times. Twelve unchanged weeks at rank 16, with and without cards, listed nothing, and 190 of their 192 intervals held.

## Cases that the manual leaves out

- A label is new or has vanished only if it had more counts than chance could take, so a station of a trip or two is neither.
- Cells that have gained over twice what any growth of the patterns explains are set apart, and reported as fitting none of them if they hold 0.5% of the counts.
- On over 32 blocks the joint tables must be smaller in proportion.
- A cell that an outage touched is left out of every week. A label's day that lost over half of its count is left out by itself. Where a table lacks the outage's mode, the outage touches all of that table's labels. So on a network of thousands of stations with outages on most days, the hours of the day cannot be compared.
- For 47.6 million taps at 12,000 stations, the sums add about 5 ns a row to opening, and take 4.4 MB. Writing them and comparing 32 components takes the export about a second of one core. That is by `python -m benchmarks.sums` and one fit on a busy Xeon.

| The tensor | Its tables |
|---|---|
| Up to a million cells, without the riders | One, by day, hour and all other modes |
| Larger | Each mode by day and by hour, and jointly where that takes up to a million cells. With `--unknown`, all modes by day may take 8 million. |
