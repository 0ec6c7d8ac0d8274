# On dense tables, `predictive_fit` was up to 0.06 too high at too high a rank

Status: fixed.
Cases: none

Found by independent testing (model-run): 0.03 too high on 4 of 4 tables of 200 x 24 x 14 counts with three faint patterns, at rank 12. So too high a rank could be kept.

**Causes.** We had guessed at the second alone.

1. What the null model loses without a cell was measured by the cell's whole distance from it. That is mostly the patterns that it lacks, and not noise. On large counts the optimism even came out negative.
2. A spare component is chosen for the noise that it fits. It can gain (Σ√n)² where a given one gains Σn, over the modes' sizes n. The allowance was a fixed 10 or 30%, and counted rows had none.
3. Where rows are counted and the counts are large, one held event is lost in the error of its slice's refit. No figure was given, but ranks were compared by estimates that were up to 1.0 off.

**Fix.** The first is measured by the cell's distance from the fitted model. For the second, a quarter of the excess is added to the optimism, and as much to its error, since up to half of it was seen.
For the third, cells are held out where events do not tell the figure. And the sample is four times as large where that lowers a large error.

**Measured** on 182 fits: faint and plain planted tables under eight losses at ranks 1 to 12, and halves of real trips. The truth is from fresh draws. The last column is the most that the choice among ranks lost.

| | Figures | Over 0.02 off | Worst | Lost by the choice |
|---|---|---|---|---|
| Before | 152 | 9 | 0.043 | 0.029 |
| The first mended | 157 | 4 | 0.038 | 0.029 |
| And half of the excess as an error alone | 123 | 0 | 0.011 | 0.029 |
| **Or a quarter added, and a quarter as error** | 140 | 0 | 0.015 | 0.002 |
| New seeds, before | 158 | 10 | 0.049 | 0.040 |
| New seeds, now | 144 | 0 | 0.014 | 0.000 |
| The same as counted rows, before | 132 | 7 | 0.057 | 0.052 |
| The same as counted rows, now | 144 | 0 | 0.014 | 0.008 |

The larger sample was added after a first look at the new seeds, which had 138 figures and none over 0.02 off without it.

**What failed.** Always holding out cells from a dense table of counted rows: real trips then lost four of ten figures that were right.

**Tests.** Those of faint tables and of counted rows in `tests/model/test_held_out.py`.

**Cost.** About one figure in ten on dense tables is no longer given, and on the real trips 5 of 29. Measuring these small tables takes twice as long, about 0.1 s a version.
