# What a report may say

## Counting a component's cards

The report counted each card for its largest component. A commuter has as many mornings as evenings, so for 15,193 of 50,915 cards the two largest were within 1%,
and rounding decided: the report gave one component 3,552 cards and `assign` 3,706.

A fixed share of the card's taps has ties too, at the fractions that a few taps make. On that week (230,000 invented taps, rank 10), this is how far the worst component's count
moves when the threshold moves by 1% either way:

| Rule | Largest | Over 1/4 | 30% | 1/3 | **35%** | 40% | 1/2 |
|---|---|---|---|---|---|---|---|
| Range of the count | 790% | 3.2% | 0.3% | 3.4% | **0.1%** | 3.1% | 2,000% |
| Cards in no component | 0 | 0 | 0 | 0 | 0.03% | 0.09% | 2.8% |

35% is 7 of 20, the rarest of these fractions. One function serves the report and `assign`'s `member_of`, and all ten counts agree. The cost: a card can count twice,
and at a high rank a card with many habits counts nowhere. `component` stays, for programs that read it.

## The mode that is assigned

`assign` took the longest mode, which with 40 cards is the 168 hours. It now takes the mode whose cards the report counts. Without one it takes the longest that is not a time.
Names can mislead, so the command says which it took. Refusing every doubtful case would have broken results whose modes are `mode0`, `mode1` and so on.

## No all-clear for what was not compared

"No component, day or label changed" was printed while a station had closed, because stations were the long mode or hidden. The sentence is now built from the comparisons that ran,
and the rest are named. Looking for more of the kind found three:

- Only the 1,000 largest differences were tested, so a small station that halved was lost among large ones that wavered.
- The week's hours were compared by day alone, so a peak that moved was "no change".
- Weights were taken for counts after a ridge or another loss. For those the overview gave changes in share, which move whenever a fit draws the components anew. It now gives none.

## No paths

The report withheld folders like `card=123` only where `card` was a hidden mode, so `C0000003.parquet` and a `card=` folder that was no mode both got through, as did all paths in a stripped result.
No rule on names can tell a card's id from a date, so no path is shown: not the input's, the warm start's, or one in an event, whose text is cut at the first slash.
The cost is that a report names its input only by its dates, number of files and size. The whole result still has the paths.

## Cases that the manual leaves out

- The report and `anomalies` treat a mode as a time if `--modes` made it from timestamps, or its labels are dates or English names of days. Integer columns count too if they are named like `hour`. Those like `hour_of_week` or `weekday` also need [`--week-starts`](../docs/input.md#numbered-days). Any other run of numbers is drawn as a curve if it is named for a time, or if the components vary smoothly along it.
- A component's name, such as "Weekday mornings", always takes in its busiest hour.
- A † marks each figure of which the model filled in half a percent or more.
- The report warns of a predictive fit that may be below 0.02. With `--unknown`, it lists the ten largest outages, and hatches the hours that were not observed. It draws these as times: modes made from timestamps, dates, English names of days, and integer columns with a name like `hour`. Numbered days also need `--week-starts`.
