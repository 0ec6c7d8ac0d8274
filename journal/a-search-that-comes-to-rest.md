# A search that comes to rest

**The problem.** [The search](search.md) took a quarter of a cold fit's time after the load, and nearly all of a small fit's. It ran at least three generations and 20 trials, though the last ones seldom gained anything. The aim was half the cost, within 0.3% of the fit.

**The decision.** After two generations and 12 trials, a search ends if the last generation gained under 0.15% and another lineage is within 0.3% of the best. Merges are priced on at most 10,000 entries a component. A large block draws its sample from a part of itself.

Each row is the mean of four seeds, on an overloaded Xeon.

| Input, rank | CPU seconds before | After | Fit, in per cent of the earlier one |
|---|---|---|---|
| Metro, 8 | 5.89 | 4.05 | 99.93 (worst 99.72) |
| Bike trips, 6 | 3.04 | 1.23 | 99.99 |
| 200 riders | 1.03 | 0.40 | 99.93 |
| Station, hour and date, 8 | 20.6 | 8.96 | 100.22 |
| Lines, 32 | 5.06 | 3.38 | 99.93 |
| Lines, 16, with 8 searchers | 5.38 | 4.38 | 100.03 |
| Neighbourhoods, 16 | 2.43 | 1.28 | 99.84 |
| Neighbourhoods, 32 | 2.48 | 1.91 | 99.87 (worst 99.68) |
| More neighbourhoods, 32, with 8 searchers | 6.59 | 6.27 | 100.00 |

So the cost is halved only with few searchers. With 32 of them, both searches ran 96 trials. The rule was tuned on these same inputs.

| What failed | Why |
|---|---|
| A flat budget of 12 trials | It lost 0.4% on the metro, and 0.93% at worst. |
| Ending without a second lineage that agrees | It lost 0.33%. |
| Drawing from a part of a block of any size | It missed the busy slices of the calendar tensor, and lost 0.5%. A part now has at least 65,536 slices. |
| A quarter of each trial's memory | It saved little. |
