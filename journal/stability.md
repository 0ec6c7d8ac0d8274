# A stability that says what another seed would find

This design [has been removed](intervals-only.md). Its files are at `fe49e0b7`.

At rank 6, every seed fits a year of Bay Area bike trips to 0.2039 with the same components. Yet the trips of Palo Alto and San Jose had a `stability` of 0.00 to 0.73.
The figure compared the search's winner with the best models of up to three other lineages, as they stood after three generations.

**The truth** below is a component's mean likeness with its matches in the finished fits of the other seeds. Fits ran in one process, with every trial recorded, so that
several rules could be scored on the same runs. `benchmarks/stability.py` makes the same comparison with real nodes.

## The cause

We guessed that the other lineages were frozen too early. That was the smaller part. The record of one search on three nodes, with each trial's heat and its shortfall from the best score:

| Generation | First lineage | Second | Third |
|---|---|---|---|
| 1 | 0.21, 1.7% | 0.45, 12.8% | 0.49, 19.1% |
| 3 | 0.26, 9.1% | 0.50, 11.1% | 0.46, 18.6% |
| 8 | 0.08, 0.0% | gone | gone |

The first trials sweep the heat, and a child kept about its parent's. These trips want a heat under 0.1, and at 0.45 a small component melts away. So the other lineages were not other
starts but other settings, which no whole search ends on. The figure measured the distance to a bad model.

## What was tried

Bike trips at ranks 6 and 12, on 3 and 5 searchers, with 24 trials a search. The figure here is still the mean over all other lineages.

| | Seeds | Bias | Mean error | Worst fit at rank 6 | Mean fit at rank 12 |
|---|---|---|---|---|---|
| As it was | 10 | −0.28 | 0.35 | 0.2031 | 0.2192 |
| Lineages stay apart to the end | 6 | −0.15 | 0.25 | 0.1862 | 0.2186 |
| Every trial takes the best model's heat | 6 | −0.21 | 0.28 | 0.1862 | 0.2194 |
| Both | 10 | −0.05 | 0.13 | 0.1862 | 0.2199 |
| Both, and a quarter of the trials draw a fresh heat | 10 | −0.06 | 0.13 | 0.1862 | 0.2199 |
| Both, and the heat varies by 0.1 in place of 0.05 (kept) | 10 | −0.05 | 0.11 | 0.2039 | 0.2209 |

Either change, or both, can harm the fit: three searchers that all begin hot then move too slowly to find the cool side. The wider step mends that. Grouping is taken from the best model as the heat is.

Counting only lineages within 2% of the winner, with the search unchanged, was the other guess. It left no figure at all in those runs, and none for 84% of the components in a second set.

**More trials at a low rank.** With 20 trials, five searchers have four generations, and the first of those go on finding the heat. The smallest component at rank 6 was then below 0.8 in 7 of 24 runs on 3 to 5 searchers, five of them on five.
With 40 it was in 3 of 24, none on four or five. So the budget rises from 20 trials at rank 32 to 40 at rank 16 and below. From 14 searchers on, three generations exceed it anyway.

**Which matches count.** Another seed also ends on the best of several lineages, so the plain mean is too harsh. The rule was chosen on earlier runs, and these are the later ones of the next table.

| | Bias | Mean error | Below 0.8, of 402 truly 0.9 or more | 0.8 or more, of 161 truly below 0.7 |
|---|---|---|---|---|
| Mean of all | −0.04 | 0.084 | 48 | 10 |
| Mean of the closer half (kept) | +0.02 | 0.069 | 12 | 22 |
| The closest | +0.06 | 0.078 | 1 | 37 |

This is a trade: the plain mean would miss fewer unstable components, and mark four times as many good ones. Each alternative is one line of `stability.py`.

## On seeds and ranks that nothing was tuned on

Six seeds a row. "Before" is the parent of 910caed. Each pair is before → after. Processor time is the whole search's, on a busy machine.

| Input, rank, searchers | Mean error | Mean truth | Mean fit | Processor seconds |
|---|---|---|---|---|
| Bikes, 4, 3 | 0.12 → 0.06 | 0.81 → 1.00 | 0.1806 → 0.1859 | 0.9 → 1.6 |
| Bikes, 6, 5 (only the seeds are new) | 0.17 → 0.02 | 0.99 → 0.98 | 0.2039 → 0.2039 | 1.9 → 3.1 |
| Bikes, 9, 5 | 0.40 → 0.07 | 0.95 → 0.91 | 0.2131 → 0.2135 | 2.0 → 3.9 |
| Bikes, 24, 4 | 0.45 → 0.12 | 0.63 → 0.84 | 0.2326 → 0.2354 | 6.3 → 8.6 |
| A week of bikes, 5, 4 | 0.15 → 0.05 | 0.82 → 1.00 | 0.1113 → 0.1121 | 0.4 → 0.8 |
| Half a year of bikes, 14, 32 | 0.16 → 0.07 | 0.77 → 0.91 | 0.2002 → 0.2005 | 9.4 → 9.8 |
| Invented taps, 12, 5 | 0.07 → 0.04 | 0.74 → 0.78 | 0.4029 → 0.4049 | 3.0 → 5.0 |
| Invented taps, 32, 4 | 0.07 → 0.05 | 0.69 → 0.69 | 0.5376 → 0.5376 | 3.4 → 3.2 |

Over all 636 components the mean error fell from 0.21 to 0.07, and the correlation with the truth rose from 0.49 to 0.83. The fits are better too, and agree more.
A hard tensor at rank 32 with 32 searchers took three generations both ways, and fitted 0.31508 before and 0.31513 after, over four seeds.
Through the command line, the component that began this has 0.84 to 1.00 in nine runs: seeds 0 to 2, with `--nodes` 3, 4 and 5.

## The plain mean after all

The closer half left 0.8 or more on one in seven of the components that truly vary, and on half of them on real trips. A false all-clear harms more than a needless mark.
Every trial of ten settings was recorded again: bike trips and invented taps, at ranks 5 to 24, on 2 to 16 searchers, with six to ten seeds each.

**No rule does much better at telling the two apart.** Set to mark a tenth of the stable components, they missed these of 308 unstable ones: the closer half 42, the mean 39, the mean drawn toward the model's own 41,
the best eight trials of any lineage 32, and all trials 115. On the search of 3c045e6 their order was different. Comparing the lineages with the trained model, in place of the search's winner, missed 49 where the mean
missed 60; it needs the lineages kept until the end, and was not built. So the gain had to come from the search:

- **Two searchers followed two lineages,** and one match missed 18 of 37. Any number of searchers now follows four.
- **A search whose heat stayed too high** gave all its lineages the same poor model, which other seeds did not find. Each generation now spreads its heats widely.

On that search, with eight new seeds and 672 components:

| | Bias | Mean error | 0.8 or more, of 168 truly below 0.7 | Below 0.8, of 361 truly 0.9 or more |
|---|---|---|---|---|
| The closer half | +0.04 | 0.090 | 36 | 10 |
| **The mean** | -0.02 | 0.092 | 13 | 35 |

## More witnesses, and other losses

Seven planted settings under four losses were fitted with 12 seeds each, on three searchers in one process. After each search, nine more trials ran from random starts at the winner's heat.

| Rule | Mean error | 0.8 or more, of 420 truly below 0.7 | Below 0.8, of 391 truly 0.9 or more |
|---|---|---|---|
| **The mean of three lineages** | 0.098 | 24 | 40 |
| Their least | 0.197 | 17 | 58 |
| Their mean less its standard error | 0.147 | 18 | 58 |
| The mean, times the likeness with the trained model | 0.100 | 23 | 41 |
| The mean with five more trials | 0.099 | 17 | 43 |
| With nine more | 0.102 | 16 | 45 |
| The lower of that and the three's mean, times the likeness with the trained model | 0.121 | 12 | 62 |

We expected twelve witnesses to end the false passes. But in several of them all twelve agreed, and a third to a half of the other seeds did not. Probably a fresh trial finds the usual optimum, and a whole search sometimes a better one.

The mean's error by loss, with twelve more settings of 10 seeds each:

| Loss | Sparse counts with weak patterns | Other planted tensors |
|---|---|---|
| `poisson` | 0.12 | 0.07, 0.13 |
| `negative-binomial` | 0.10 | 0.08 |
| `beta` | 0.10 | 0.07 |
| `gaussian` | 0.14, 0.20 | 0.00 to 0.05 |
| `huber` | 0.17 | 0.01, 0.09 |
| `poisson-log` | 0.17 | 0.00, 0.06 |

Over those twelve it was 0.086 off, and passed 14 of 206. The Bernoulli losses were not run.

## Where none is given

Six seeds a row, as real jobs on two nodes. All but the last are a year of bike trips.

| Loss, rank, limit | Mean error | 0.8 or more, of those truly below 0.7 | Given now |
|---|---|---|---|
| `poisson`, 12, none | 0.10 | 1 of 8 | Yes |
| The same, 0.4, 0.6 and 1 s | 0.12, 0.24, 0.23 | 1 of 45, 19 of 45, 5 of 32 | No |
| `gaussian`, 5 and 12 | 0.16, 0.16 | 0 of 5, 8 of 30 | No |
| `huber`, 5 and 12 | 0.16, 0.18 | 1 of 8, 1 of 51 | No |
| `poisson-log`, 6, on 40,000 trips | 0.11 | 0 of 18 | Yes |

## What is left

- A component that half of all seeds find is in all three other lineages one time in eight. Only more lineages would lower that, and each takes trials from the others.
- The figure is of the search's model, and does not see what training then changes.
