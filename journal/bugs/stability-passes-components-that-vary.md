# `stability` gives 0.8 or more to some components that vary between seeds

Status: open.
Cases: none

From [the project's own measurements](../stability.md): 13 of 168. On 24 planted groups of one size at rank 16, over 24 seeds, it passed 5 of the 207 that vary.

**Cause.** The figure is a mean over three other lineages, which can all agree by chance. It describes the search's model, and was checked only under `poisson`.

No new fix was tried. That entry compares five other rules, of which none was much better. More lineages would take trials from the fit.

**Test,** expected to fail: `test_no_component_that_varies_between_seeds_is_called_stable`, in `tests/cli/test_figures_against_truth.py`.
