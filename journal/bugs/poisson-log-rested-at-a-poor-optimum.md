# `poisson-log` ended 30% short on some tensors

Status: fixed.
Cases: fits-13

**Found by** the suite, which blamed a 2x2 grid, and again by independent testing of the fits (model-run), which showed that the tensor was the cause.

**Cause.** On those tensors most random starts lead to an optimum that lacks a component: 8 of 8, and 5 of 8. Two nodes run four trials.

**Fix.** Half of the first trials fit six components more, and prune them back as `gaussian` does, weighing the cells by the margins. Later trials do as the best did. Such starts found the best optimum 16 times of 16, and gained 2% on sparse counts too. An earlier note said that a log link's components cannot be pruned. They can, if a short fit follows.

**Test.** `test_poisson_log_leaves_the_optimum_that_most_starts_lead_to` in tests/model/test_magnitudes.py.

With one short fit before the pruning, the pooled steps found the better optimum of a binary tensor on two seeds of four, the listed ones on all, and `test_pooled_steps_keep_up_with_exact_gradients` failed. With two it is within 1.6% on six of six.

**Cost.** Such a trial is three short fits instead of one.
