# Hubs get components of their own

**The problem.** Beside a station with 20 or more times all other counts, fits said "converged" up to 13% short, and far shorter on a grid that splits the slices ([the bug](bugs/faint-tables-beyond-poisson.md)).
A random start puts the hub into every component, and EM is then on a plateau. Scaling the hub down had failed, since it still sat in every component.

There were three causes. Each cell is the worst of three seeds, as a share of the planted model's fit, on 2,000 x 40 x 24 at rank 7. The optimum has about 1.03. An asterisk means not converged after 100 exchanges.

| Change, each added to the last | 100 times | 100 times, 2x2 grid | 300 times, three hubs, 2x2 | 1,500 times, 2x2 |
|---|---|---|---|---|
| None | 0.871 | 0.700* | | |
| Each trial also searches without the hubs, and adds their components (`search/hubs.py`) | 1.032 | 1.031 | | |
| Hubs do not make a tensor count as faint | | | 0.908* | 0.819* |
| The floor of shared slices' rows falls with the other labels' share | | | 1.035 | 1.030 |

From 1,000 times, the first change alone did nothing: the tensor passed for faint, and least squares judged the trial. After the second, private slices at 2,500 times took 7 or 8 exchanges, where at 1,000 they had taken 17 to 22.
The floor had been tried before and cleared, but that was from a start on the plateau. From a good start it is what puts the hub back into the components.

**On another shape** (1,200 x 60 x 30, eight new seeds, 100 times), the split grid went from 0.59–0.72 to 1.018–1.024. The default grid was right before too, and takes 5 exchanges for 16 to 36.

**Cost.** A trial runs twice, on such tensors alone: hubs must hold 90% of the counts, and the null model must leave under 1 for each count. At rank 12 for 7 patterns the fit was 0.6 to 1.3% lower, though still 5% above the planted one. At rank 3 it rose by over half.
Beyond about 3,000 times a fit still ends as `stopped`, although at 10,000 times it reached 1.02. At a million times it is still far short, so that rule stays.

**A bug on the way.** The second way's rows were scored on the trial's groups, which crashed on a mode of over 600 labels. Giant slices had the same fault. The tests are in `tests/model/test_extreme_weights.py`.
