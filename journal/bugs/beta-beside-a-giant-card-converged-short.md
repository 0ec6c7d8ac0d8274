# `beta:1.5` beside a giant card converged 23% short

Status: fixed.
Cases: losses-3

**Found by** independent testing of the losses (model-run).

**How it showed.** One card had 1,000 times the others' counts. The fit said `converged` at 0.5205 after 1,965 exchanges, where 0.678 can be had.

**Causes.** The search's patterns were good, and training spoiled them in two ways.

- The giant's row starts evenly divided, and multiplicative steps take a component out of it very slowly. After the first refit it still had 20 to 80 times as much of each small component as all that component's own riders.
- No component may hold under 1e-5 of a shared row. Beside a giant, that floor is a large part of a small component.

**Fix.** A giant's row takes Newton steps (`solvers/giant_rows.py`), and the shared rows' floor is a part of what the giants leave. Where blocks share the giant, its row only starts so.

| In one process | Fit | Exchanges |
|---|---|---|
| Before | 0.49 | Over 1,000 |
| Newton steps | 0.665 | 116 |
| Also starting the giant without its small components, a wrong guess | 0.665 | 111 |
| Newton steps and the floor | 0.680 | 34 |

The first rule took any few slices with 90% of a block for giants, which in a block of five slices is common, and a test of late blocks failed. A giant must now also have 1,000 times the mean of the others.

**Cost.** Each pass visits every cell of at most 16 giants a few more times, in float64. A giant with under an eighth of its cells nonzero gets only the floor, unless its slice is small.

**Test.** `tests/model/test_giants_beyond_poisson.py`.
