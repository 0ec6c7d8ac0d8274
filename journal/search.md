# Finding the components

Fits are at rank 32, on `neighbourhoods` of 1.25 million riders and 12,000 stations (74 million nonzeros) unless stated. The old optimiser ended between 0.2958
and 0.3022 on it, after 101 to 175 exchanges; one run here gave 0.2950 in 121. This replaces [matching](matching.md) and [reseeding](reseeding.md).
The sizes of samples and memories, and the number of generations, were later changed: see [searching on groups](searching-on-groups.md) and [samples by weight](samples-by-weight.md).

## The problem

Seeds ended 2% apart, and the search took a hundred exchanges among all workers. The design that we were given was islands: groups of about 16 nodes, each with
a small center. Before building group exchanges, we asked what one core can do on one block of the real size (5.9 million nonzeros, 22 ns a nonzero).

## What one core finds

A throwaway prototype on the kernel: online EM on a running average with a *memory* of so many nonzeros, then five passes on 30 million other nonzeros, scored there.
That score is about 0.004 above the whole tensor's. Five seeds each.

| Trial | Seconds | Mean | Range |
|---|---|---|---|
| Plain, memory 1M | 1.3 | 0.2770 | 0.2753–0.2797 |
| Plain, memory 3M | 3.4 | 0.2796 | 0.2776–0.2820 |
| Stations smoothed by half of an even column | 0.7 | 0.2874 | 0.2854–0.2905 |
| Stations to the power 0.8, smoothed by a tenth | 0.8 | 0.3000 | 0.2984–0.3030 |
| The same, and three times: split all to 64, merge back to 32 | 2.8 | 0.3036 | 0.3027–0.3046 |
| The same at the power 0.7 | 2.9 | 0.3054 | 0.3036–0.3074 |
| The same at the power 0.9 | 2.9 | 0.2958 | 0.2942–0.2979 |
| Eight times, at 0.8 | 7.3 | 0.3055 | 0.3041–0.3071 |

**The heat is most of it: 8% by itself, against 1.2% for splitting and merging.** We had expected the opposite. The components are a fare, times a region, and
the region is a partition of 12,000 stations, most of which have a handful of riders. Plain EM gives each quiet station to whoever saw it first, and
can never take it back. The old search found part of this by its blur, in the settling passes.

Wrong turns on the way:

- **Splitting and merging without heat did nothing, or harm**, with a short memory: 0.279 to 0.283, where plain EM had 0.295 to 0.301 by the same score. So did starting
  at rank 64 or 128 and merging down (0.267 to 0.277). More components mean more noise for each, and noise freezes sooner.
- Heating every mode is worse than heating the stations alone (0.3207 against 0.3254; with the hours only, 0.3252 against 0.3283). A mode with nine rows tells riders apart
  with certainty, and softening it only blurs that. A mode's heat is now in proportion to the square root of its rows.
- A smaller mini-batch with the power alone, and no smoothing, lost 4%. The two are not substitutes: the power cannot lift a zero.
- Cooling during a trial was no better than a constant heat (0.3261 against 0.3283), and a large memory at the end was worse. The noise helps.
- The figures in these four lines are from a score that we later found to rest on only 4 million nonzeros, so that it flatters sharp models. For a while we believed that we
  had gained 10% on the old optimiser. On the whole tensor, one searcher's 0.305 was 0.3015: the old optimiser's best seed.

## Many searchers

14 searchers, 4 generations, the best three kept. Now the fit is the whole tensor's after training. Two seeds each, or one.

| | Fits |
|---|---|
| The best of generation 0 | 0.2987 to 0.3043 |
| Each on its own 5 million nonzeros, compared on a shared 5 million | 0.3047, 0.3051 |
| All on the same 5 million | 0.3044, 0.3046 |
| Only the best one kept | 0.3051, 0.3032 |
| Eight generations | 0.3056 |
| Power 0.45 to 0.6, in place of 0.55 to 0.7 | 0.3043, 0.3035 |
| Two splits and merges between selections, two generations | 0.3043, 0.3036 |
| **Each on its own 30 million** | 0.3064, 0.3063 |
| The same with three times the memory, and 15 million shared | 0.3067 |

So a searcher should not pass over its sample three times in a trial, and gets up to 16 million nonzeros. Scores on 1.5 million held-out nonzeros were too noisy to choose by: they
missed the final fit by 0.001, where the candidates differed by 0.0015. Hence 6 million, and one EM step on them first.

**Why no groups.** A group's only advantage is less noise for each second, and the table says that noise is not what limits a trial. Single nodes need no collective, no
small center and no new failure handling, and 32 of them already end above the old optimiser's best seed. Islands were not built, so this is no measured comparison.

**The winner is stored as a warm start's rows are.** So the owners needed no new code, each generation survives a failure, and a warm start is just a search with a first parent.

## Closing the gap between seeds

A hard tensor of 29 million nonzeros and 12,000 stations, with 24 searchers and 5 generations. Shortfalls in per cent against the best of all 126 runs, with 15 or 16 seeds a row.

| | Mean | Worst | Time |
|---|---|---|---|
| The best three kept | 0.52 | 1.04 | 1 |
| Four kept, of different lineages for three generations (kept) | 0.49 | 0.68 | 1 |
| And half of the trials pool two parents in place of splitting | 0.45 | 0.73 | 1.04 |
| Six lineages throughout, mostly pooled, with half the training before the merges | 0.49 | 0.84 | 1.04 |
| Lineages, and a heat of at least 0.33 | 0.59 | 1.12 | 1 |
| Lineages, and a third of the smoothing | 0.47 | 0.62 | 1 |
| Lineages, and 65 nonzeros a row in the memory in place of 40 (nearly what later generations now get) | 0.34 | 0.62 | 1.25 |
| Lineages, some pooling, and 8 generations | 0.28 | 0.48 | 1.5 |

Lineages cut the worst case for nothing. Pooling two parents, which we expected most of, is within the noise and was not kept. Beyond that, only more work helps. On separate machines the
worst seed was the one whose search ended at its first idle generation, so it now takes two.

## On separate machines

64 one-core machines with blocks of the real size. The first version gathered its samples raw: 115 MB into each searcher, through TLS, while the blocks were being copied.

| | Gathering, median | A later generation | The search |
|---|---|---|---|
| Raw, and a grace of half the quorum's time | 3.8 s | 1.5 to 1.9 s | 13.9 s for 4 generations; 8.1 s warm |
| Compressed once at the source; a grace of a tenth; a warm start keeps to its own block | 3.3 s; 0.4 s warm | 1.3 s | 12.8 s for 6; 4.1 s warm |

Compression gained less than the bytes promised, since the same core also packs and receives the copies of blocks.

## Small tensors

The memory was first 40 nonzeros a shared row, or 32 slices a component. On a week of taps (230,000 nonzeros, four to a card) that is 1,300 nonzeros, and the score told more
about a trial's last mini-batch than about its components. Shortfalls against the best of all runs, in per cent, with 3 searchers on the taps (16 seeds) and 8 on a hard tensor of 3 million nonzeros (8 seeds):

| Change, each by itself | Taps: median, worst | Hard: median, worst | Seconds a searcher, hard |
|---|---|---|---|
| None | 0.59, 2.31 | 0.59, 0.80 | 0.5 |
| A memory of at least 40,000 | 0.46, 1.22 | | |
| 80 slices a component | | 0.33, 0.73 | 0.9 |
| Three times the cooling | | 0.77, 0.92 | 0.4 |
| Three times the idle trials before the end | 0.43, 1.22 (with the larger memory) | 0.47, 0.80 | 0.8 |
| Kept: the memory doubles with each generation, and twice the idle trials (a better best by then) | 0.43, 0.66 | 0.43, 0.54 | 2.1 |

An easy tensor ends after generation 0, when four trials agree, and so pays for none of this.

At rank 256 on a tensor with 40 patterns, every generation gained by fitting noise, and the search took 145 s where training took 3. Its budget now falls with the square of the rank.
