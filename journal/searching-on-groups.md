# A search in a fifth of the time

At 56597c8 the search took 14 to 28 s of a full-size fit on 512 machines, and two thirds or more of a fit on one. Unless stated, fits here are at rank 32, in one process with 8 searchers, as means of
two to four seeds. Differences below 0.0004 are noise. *Neighbourhoods* has 1.25 million riders and 12,000 stations, and *lines* 400,000 and 12,000. Seconds are one searcher's processor time on a busy machine.

## Doing less of the same failed

| | Neighbourhoods | Seconds |
|---|---|---|
| 56597c8, with 16 searchers: samples of 16 and 6 million nonzeros, six generations | 0.3146 | 5.5 |
| Only the own block, and 1.5 million shared | 0.3134 | 5.2 |
| That, with three generations | 0.3128 | 2.8 |
| That, with trials half as long | 0.3121 | 3.2 |
| That, with a memory of 15 nonzeros a row in place of 40 | 0.3135 | 2.7 |
| 8 searchers, four generations, the own block, that memory | 0.3113 | 2.5 |
| The same, with 16 entries of a rider at a visit and a third of the memory | 0.3080 | 2.0 |

The third to fifth rows each change the second. Most stations have a dozen riders in a block, so a trial on them needs both a long memory and much fresh data.

## Groups

Stations that the same riders use are tied into 150 groups, by spectral clustering of the searcher's own sample. That takes about 0.2 s. A trial sums its parent by group, trains on
every fourth entry, and spreads each group by its stations' shares. It is scored on the real stations, as every trial is.

| Every trial on groups, two generations | Neighbourhoods | Lines |
|---|---|---|
| 150 groups from 16 singular vectors, three rounds a trial, then six memories on the real stations | 0.3150 | **0.3856** |
| Without that training on the real stations | 0.3152 | |
| And with 1.5 million shared nonzeros in place of 4, and two rounds; one round | 0.3148; 0.3145 | |
| 400 groups from 32 vectors | 0.3141 | |
| 1,000 groups from 64 vectors, at twice the time | | 0.3932 |
| One generation on groups, and one on the real stations | | 0.3879 |
| For comparison, 56597c8 | 0.3146 | 0.3926 |

So few groups suit one kind and harm the other, and a late generation on the real stations does not make up for them. We had expected it to. But lines needs no groups: each rider uses many stations,
so a short memory is enough. **The tournament therefore decides.** Half of the first trials are on groups, and three quarters of the later ones do as the best did.

| The search as it is, and one change at a time | Neighbourhoods | Seconds | Lines | Seconds |
|---|---|---|---|---|
| As it is | 0.3145 | 1.0 | 0.3928 | 1.4 |
| No groups | **0.3052** | 1.1 | 0.3930 | 1.4 |
| Trials on groups see every entry | 0.3144 | 1.3 | | |
| One generation | 0.3141 | 0.4 | 0.3916 | 0.6 |
| Up to six generations | 0.3146 | 1.7 | | |

On 40,000 riders and 1,200 stations, a second round in each later trial on groups gave 0.4096 in place of 0.4089, and a third nothing. Heats from 0.2 to 0.5 in place of 0.1 to 0.42 gave
between −0.1% and +0.2% on four tensors, so they start from 0.15 to 0.5. Half the slices in the least memory cost up to 0.1%, and saved 12 to 37% of the time.

## Whole commands, on tensors that nothing was tuned on

`benchmarks/search.py` on a quiet machine, 56597c8 against 879c447 in turns. Medians of five seeds. The whole command also gains from changes outside the search.

| Case | Cores | Search, s | Whole, s | Fit | Worst of ten more runs, below the best of all |
|---|---|---|---|---|---|
| `easy` | 8 | 3.3 → 1.3 | 4.5 → 2.4 | −0.11% | |
| `easy-30m` | 8 | 3.2 → 1.4 | 5.6 → 3.7 | 0.00% | |
| `neighbourhoods` | 8 | 4.0 → 1.2 | 5.4 → 2.3 | −0.23% | 0.46% |
| `lines` | 8 | 3.3 → 1.5 | 4.4 → 2.7 | −0.13% | **0.65%** |
| `neighbourhoods-gaussian` | 8 | 3.3 → 1.9 | 11.7 → 8.6 | **−0.55%** (means: −0.22%) | |
| `neighbourhoods-large` | 32 | 11.5 → 2.4 | 15.8 → 6.2 | +0.40% | 0.39% |
| `lines-large` | 32 | 21.3 → 5.6 | 25.5 → 9.5 | −0.08% | 0.36% |

The last column's runs had 8 busy cores. Both `lines` rows still gathered [from every block](samples-by-weight.md#when-a-block-is-a-fair-sample). In two seeds each, `three-large` ends 0.37% below 56597c8 and `wide-two` 0.26%.

## Faint patterns

Where patterns differ by a fifth, heat melts them into equal components, and training stops at that saddle. A trial now moves such twins apart. In 16 seeds of the suite's faint table, the worst shortfall
was 100%, and six were over 1%. Moving entries by up to 10% gave 1.8% and eight, but a table with no pattern could then end below the null model. **Up to 4% gives 10.9% and four**, so this is not yet cured.
A heat that can fall to zero would probably be the cure.

## What else failed

- **Thinning every trial's sample.** It helped lines by 0.2%, but a weak pattern on few riders was then missed in 8 of 8 seeds. It shows only in all of a rider's entries.
- **A better hand-over to training.** With no step on the shared sample, with one on the own, and with heats of 0.01 or 0.3, training took 13 or 14 exchanges on neighbourhoods and 9 to 11 on lines, as before.
- **Writing a generation to the ledger while the next runs** (67cd28b, reverted). It gained 0.02 s a generation on 512 machines, and a failure could cost two generations.
- **Ending once four trials agree.** Among 32 trials on groups, the best four can be within 0.05% by chance. One of two runs on 512 machines ended so, 0.2% below the other. It now takes 40% of the trials.
- **A lone searcher that began on groups** ended at 0.1882 on `wide-two`, where 56597c8 has 0.1890 to 0.1895. It now tries the real rows first, and then groups.

The search does not run beside the loading, and at most 32 nodes take part. Neither was tried.
