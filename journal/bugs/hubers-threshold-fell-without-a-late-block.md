# Huber's threshold fell without a late block

Status: fixed. `6a687fa` does not have it, since that loss waited for every block.
Cases: a later find

**Found by** giving one to four blocks of eight a slowdown on the suite's dense table, whose values are far above the threshold.

**How it showed.** Of 27 fits, three said `converged` 1.3 to 1.7% below the fit on equal workers. One was audited: 200 more passes gained 1.6%, and its slow block's slices had gained 8.9% less.

**Cause.** The step is halved at a plateau, and Huber's threshold falls with it. A center that a late block holds is always on a plateau, so the step was halved up to five times in one slow pass.
That block's private rows skipped the sizes between, and could then move only by the smallest.

**Fix.** Under `huber`, every step waits for all blocks while the threshold still falls.

**An earlier fix,** since removed, halved the step only once every block had proposed at its present size. It took 0.3 to 0.5 of the time of waiting in every step. On seven of the nine seeds, its worst fit was 0.41% lower.
A barrier from the first halving on gave 0.37%, and took about a quarter longer.

**Test.** `tests/model/test_late_blocks.py`: `hubers_threshold_does_not_fall_past_it`.

**Cost and limits.** On a dense table `huber` now goes at nearly the slowest block's pace: in independent testing of the fix (model-run), 32 of its 34 steps waited.
The stopping rule still books a late gauge to the past, so it would miss any other cause that kept only a late block's private rows gaining. [Other losses](a-late-block-ends-a-dense-table-short.md) showed that, so a rest beside a late block must now show again in steps that wait.
