# Without a search, a warm start kept components that were one

Status: fixed.

**Found by** following a lead of independent testing (model-run): a warm start from a result that e85b66e [had left at the null model](a-warm-start-on-new-weeks-made-all-components-one.md) stayed there. Under `poisson` that no longer repeats, in six runs. But on the same weeks again, `gamma` said `converged` at 0.443 for 0.81, and `rayleigh` at 0.362 for 0.44, in three runs of three.

**Cause.** The first fix called for a search where components are twins. These losses have none, and nor have non-negative fits with `--absent unknown`. Only new labels started at random there.

**Fix.** There each twin of an earlier component starts at random too (`_Declining` in `search/searcher.py`). The same results now lead to 0.806 and 0.445. It costs one product of the shared rows.

**Test.** `tests/cli/test_warm_from_twins.py`.
