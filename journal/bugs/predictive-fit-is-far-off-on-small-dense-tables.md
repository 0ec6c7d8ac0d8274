# `predictive_fit` is far off on small dense tables, most of all under the Bernoulli losses

Status: open.
Cases: none

From the project's own measurements (`experiments/predictive_truth.py`). The figure is promised within 0.02, and `--rank A,B` chooses by it.

**Cause.** On 2,400 cells, the stand-in is not the job's model. At too high a rank the job sends some odds to infinity, and the stand-in does not. Under other losses few cells are scored.

**Tried.** The stand-in was trained for up to 300 exchanges in place of 20, and 30 in place of 8 after each filling. These are the errors on 30 × 10 × 8 at twice the true rank, for seeds 21 to 23:

| Loss | As it is | Trained longer |
|---|---|---|
| `bernoulli-odds` | 0.95, 0.53, -0.20 | 0.80, 0.46, -0.25 |
| `bernoulli-logit` | 0.13, 0.49, 0.25 | 0.00, 0.00, 0.11 |
| `gaussian` | -0.09, -0.22, 0.00 | -0.06, -0.20, 0.00 |
| `poisson` | 0.00, -0.02, -0.12 | The same |

So the length of the fit explains only `bernoulli-logit`, whose zeros may be both figures at their floor of -1. The change was not kept, since it would lengthen every stand-in up to fifteenfold.
Giving no figure for such tables was not built, since the choice of a rank would need another rule.

**Test,** expected to fail: `test_the_predictive_fit_of_a_small_dense_table_at_twice_its_rank`, in `tests/cli/test_figures_against_truth.py`.
