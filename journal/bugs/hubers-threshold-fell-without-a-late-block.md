# Huber's threshold fell without a late block

Status: fixed. `6a687fa` does not have it, since that loss waited for every block.
Cases: a later find

**Found by** giving one to four blocks of eight a slowdown on the suite's dense table, whose values are far above the threshold.

**How it showed.** Of 27 fits, three said `converged` 1.3 to 1.7% below the fit on equal workers. One was audited: 200 more passes gained 1.6%, and its slow block's slices had gained 8.9% less.

**Cause.** The step is halved at a plateau, and Huber's threshold falls with it. A center that a late block holds is always on a plateau, so the step was halved up to five times in one slow pass.
That block's private rows skipped the sizes between, and could then move only by the smallest.

**Fix.** Under `huber`, the step is halved only once every block has proposed at its present size. On seven of the nine seeds, the worst fit is then 0.41% lower.
A barrier from the first halving on gave 0.37%, and took about a quarter longer.

**Test.** `tests/model/test_late_blocks.py`: `hubers_threshold_does_not_fall_past_it`.

**Cost and limits.** Such a fit takes 0.3 to 0.5 of the time of waiting in every step, where the wrong ones took 0.1 to 0.2.
The stopping rule still books a late gauge to the past, so it would miss any other cause that kept only a late block's private rows gaining. [Two other losses](a-late-block-ends-a-dense-table-short.md) may show that.
