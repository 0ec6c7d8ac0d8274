# A search that comes to rest

**The problem.** [The search](search.md) took a quarter of a cold fit's time after the load, and nearly all of a small fit's. It ran at least three generations and 20 trials, though the last ones seldom gained anything. The aim was half the cost, within 0.3% of the fit.

**The decision.** A search has no early end, since every rule that we tried lost over 0.3% on some new input. The code is in `experiments/early_end_of_a_search.patch`. Two smaller savings stay: merges are priced on at most 10,000 entries a component, and a large block draws its sample from a part of itself.

## The first rule, on the inputs that it was tuned on

After two generations and 12 trials, a search ended if the last generation gained under 0.15% and another lineage was within 0.3% of the best. The table includes the two smaller savings. Each row is the mean of four seeds, on an overloaded Xeon.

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

So the cost was halved only with few searchers. With 32 of them, both searches ran 96 trials. The rule was tuned on these same inputs.

| What failed | Why |
|---|---|
| A flat budget of 12 trials | It lost 0.4% on the metro, and 0.93% at worst. |
| Ending without a second lineage that agrees | It lost 0.33%. |
| Drawing from a part of a block of any size | It missed the busy slices of the calendar tensor, and lost 0.5%. A part now has at least 65,536 slices. |
| A quarter of each trial's memory | It saved little. |

## On new inputs

We had taken a worst seed of 99.68% for a near miss. Two sets of seven small synthetic tensors, at ranks 4 to 40 with one to four searchers, showed that it was not. Every seed drew a new tensor. Each rule cut the same sequence of trials short, and its model was trained to convergence, so the differences are the rule's alone.
The last rule was chosen on the first set of 56 runs, and judged on the second of 42. Each cell has the share of a whole search's trials, the worst fit in per cent of a whole search's, and the number of runs under 99.7%.

| Generations, trials, gain, rival | First set | Second set |
|---|---|---|
| 2, 12, 0.15%, 0.3% (the first rule) | 0.62, 99.20, 7 | 0.57, 98.59, 12 |
| 2, 12, 0.075%, 0.1% | 0.81, 99.55, 3 | 0.62, 98.59, 10 |
| 2, 16, 0.1%, 0.15% | 0.80, 99.33, 4 | 0.72, 99.27, 4 |
| 2, 12, 0.05%, 0.05% | 0.89, 99.57, 2 | 0.79, 99.37, 5 |
| 3, 20, 0.05%, 0.1% | 0.89, 99.56, 1 | 0.80, 99.37, 2 |
| 3, 24, 0.1%, 0.1% | 0.93, 99.71, 0 | 0.84, 99.37, 2 |

The first rule lost only 0.09% and 0.19% on average. But a late trial can still find a better optimum after two lineages have agreed, and the most careful rule missed that too, while it saved only 7 to 16% of the trials.

Without the early end, 28 more runs of the second set reached 100.02% of the fit from before the two smaller savings, on average. Single runs lay between 99.46 and 100.52%, since any change sends the trials down other paths.
On 84 million nonzeros at rank 4 with two nodes, 13 seeds ended between 0.10125 and 0.10221, with a mean of 0.10174. At `fe49e0b7` they ended between 0.10126 and 0.10221, with a mean of 0.10186. The means differ by about one standard error.
