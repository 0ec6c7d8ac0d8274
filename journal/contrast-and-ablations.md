# What each part of the search earns

At 3c045e6 the search failed on faint patterns, ended 0.3 to 0.55% below 56597c8 on three tensors, and had gained mechanisms that nobody had measured alone.
Unless stated, fits are at rank 32, in one process with 8 searchers. Changes are of the final fit, as means of 3 to 12 seeds. Less than 0.1% is noise.

| Name | Tensor |
|---|---|
| Small, lines | `neighbourhoods` and `lines`, 40,000 riders and 1,200 stations |
| Wide | `neighbourhoods`, 240,000 or 400,000 riders and 12,000 stations |
| Narrow | The same, 200,000 riders and 300 stations |
| Three | `three-large`, 3 million nonzeros |

## Faint patterns: scale everything by the contrast

The suite's faint table gains 0.0002 for each count, where transit data gains over 1. Every part of a trial assumed the latter: the heat melted the patterns, a rider's row
stopped after one step, and a split's noise was fifty times the signal. We had expected a heat of zero to be the cure.

| Faint table | Seeds over 1% short | Worst |
|---|---|---|
| Melted twins moved apart by 4% | 6 of 16 | 13% |
| No search | 15 of 16 | 40% |
| No heat, and rows fitted closely | **16 of 16** | 43% |
| Rows fitted closely | 15 of 16 | 16% |
| **Heat, smoothing and tolerance times the contrast, noise times its root, passes by its reciprocal** | 2 of 43 | 1.2% |

Without heat the start's noise stays, since EM unlearns it at the rate of the contrast. The contrast is the null model's deviance for each count, up to 1, so sparse data is not touched. Moving twins apart is gone.

That bound is useless where the deviance is mostly noise. `overlap` has a contrast of 1 and gains 0.03, and 5 of 41 seeds ended 1.8 to 4.8% short. So a trial also measures its model's own gain.

| Scaled by the root of that gain | `overlap`, on seeds that had failed and others | A weak pattern on 0.46% of the riders: likeness |
|---|---|---|
| Nothing | 1 of 6 wrong, in 33 to 68 exchanges | 0.85 |
| Everything | 0 of 12, in 6 to 9 | **0.41 to 0.79** |
| All but the tolerance | 1 of 12, in 20 to 52 | 0.85 |
| **Only the tolerance** | 0 of 6, in 7 or 8 | 0.82 |

With close rows and no heat, a small component turns to soaking up noise. The kept rule still costs it a little: on another such tensor its cosines fell from 0.94 to 0.90–0.93, at the same fit.

## One change at a time

Per cent, on 60 one-core machines, against a trial of two rounds that was close to the final one. Times were too uneven across the machines to report.

| Change | Small | Lines | Wide | Narrow | Three | Verdict |
|---|---|---|---|---|---|---|
| No groups | −1.15 | −0.02 | −4.69 | | −0.02 | Kept |
| Groups see every entry | −0.28 | 0.00 | −0.27 | | −0.03 | Thinning kept |
| No step on the common sample | −0.15 | −0.43 | −0.26 | −1.90 | −0.19 | Kept |
| No smoothing | 0.00 | −0.14 | −0.21 | −1.02 | −0.11 | Kept |
| Every mode as hot as the largest | +0.06 | −1.12 | +0.11 | −0.06 | +0.05 | Softness kept |
| One round | −0.09 | −0.04 | +0.02 | −0.38 | −0.17 | Two kept |
| The second round as hot as the first | +0.01 | −0.07 | +0.13 | −0.20 | −0.06 | Half the heat |
| A third of the training after a merge | −0.13 | −0.14 | −0.10 | −0.29 | 0.00 | Kept |
| A least memory of 10,000 | −0.15 | 0.00 | −0.58 | 0.00 | 0.00 | Kept |
| A memory that doubles twice | −0.14 | +0.02 | −0.17 | +0.25 | +0.03 | Only its term for slices grows |
| A fourth generation | +0.08 | +0.11 | +0.01 | +0.08 | +0.01 | Not worth a third more time |
| No component from misfits | +0.05 | +0.02 | +0.03 | −0.07 | +0.03 | Kept: the weak pattern is found in 18 of 18 seeds with it, and 6 without |
| No lineages | +0.03 | +0.02 | 0.00 | −0.08 | 0.00 | Kept for stability |
| No memory for each row | 0.00 | 0.00 | −0.02 | 0.00 | −0.07 | Kept: a mini-batch ends by touching every row |
| A quarter of the trials regroup by chance, as they did | −0.09 | −0.10 | −0.08 | −0.12 | −0.09 | **Deleted** |
| Splits ignore a component's weight | 0.00 | −0.02 | +0.03 | −0.12 | +0.03 | **Weighting deleted** |
| Misfits sought in a third of the slices | +0.07 | +0.04 | +0.01 | −0.01 | −0.05 | **One sample for misfits and merges** |

Against 3c045e6's own trial, on small and lines, these changed the fit by at most 0.11%, and are deleted: the cooling phase, merging in two stages, a random number of splits, and 16 of the first 24 memories.
Deleting them all at once, with half the training of a split model, cost 1% on the bike trips. The second round made up for that. The count of idle trials could not act within three generations, and went too.

Heats that strayed by only 30% from the best one never reached the bike trips' 0.03 with few searchers, and seeds ended 1 to 4% apart. They are now spread over a factor of 3 each way. That costs hot tensors about 0.07%.

## The common sample must not be learnt by heart

A trial is scored after one step on the very same sample. With 42 nonzeros a station in place of 125, the sharp models without groups won, and wide lost **5%**. The sample was capped at 1.5 million, so a tensor
with three times the stations would have met that cliff. The cap is now 6 million.

Honest scores were safe from it, and worse everywhere else, since they favour cool trials. A step on the searcher's own sample cost 0.1 to 0.7%, and one on other slices of the common sample up to 1.2%.

The Gaussian trial had the same disease. Six more sweeps on its 500,000 nonzeros *lost* 0.83%, three times the sample gained 0.84%, and twice the generations only 0.04%.
One round on a million gains 0.55% on small. On three it loses 0.3%, in two thirds of the time.
**It is not shown to hold elsewhere.** On a `neighbourhoods` tensor of another seed, two runs of one seed ended 0.9 and 1.2% below one of 56597c8. Seeds differ by about 0.4% there, and no more were run.

## Few searchers

Two nodes, a million riders and 300 stations, whole commands, six seeds each. The settings were chosen on narrow, which has the same generator's seed.

| | Fit | Search, s | Whole, s |
|---|---|---|---|
| 56597c8 | 0.4565 | 5.7–8.1 | 17–21 |
| 20 trials | 0.4552 and 0.4548, in two variants | 2.1–2.7 | 8–12 |
| **40 trials above 50 million nonzeros** | 0.4555 | 4.4–5.2 | 11–14 |

On narrow, a growing memory gave 0.5%. Following four lineages in place of two costs 0.1 to 0.2%, and stability needs them. Giving the best lineages the later turns, twice the memory and a larger common sample gave nothing.

## A warm start that has lost a group

The earlier rows were fitted to nine tenths of the same riders, so on a quiet week they score 0.4 to 0.7% above the best trial, though they train to the same fit. A trial had to beat them by 1% more. After `lost-group` none did,
and the fit ended 1% behind a cold one. With half the margin it was still 0.9 to 1.2%. It is now zero where a pattern has lost half of its share: 0.0, 0.0 and 0.4% behind. That may rename components.

Counting the earlier patterns spent more on cutting its sample (0.18 s) than on the count (0.11 s). It now takes the leading slices, and goes on when three quarters of the searchers have answered.
On 64 machines the warm search went from 2.2–3.0 s to 1.1–1.2 s, together with later block copies. It is not yet nothing: training would have to start beside the count, and be abandoned if that shows a change.

## Searching beside the loading

No rider is whole until every file has been read. So we searched on a random part of the pieces, as the survey or an unfinished shuffle would give them. Per cent against the usual search, six seeds:

| Pieces read | Small | With one more generation on whole riders | Lines | With one more |
|---|---|---|---|---|
| 15%, each a day of some riders | −4.1 | −0.4 | −2.1 | −0.2 |
| Half of those | 0.0 | +0.1 | 0.0 | −0.1 |
| Half of the hours | 0.0 | +0.1 | −0.1 | −0.1 |

The survey's few pieces are useless, but **half of the input is enough**, which we had not expected. It was not built. On 64 machines that could hide half of the shuffle and the building of blocks, 1.7 s of 11.9.
But it needs a second route through loading, with labels numbered before all are known, and searchers that hold no block, since loading keeps the others' cores busy. One machine has no idle core to gain from.
Groups alone could be made from pieces, and take only 0.1 s.
