# A cut pass closed the center

Status: fixed.
Cases: none

**Found by** a model-run test of 94699a4e, on 16 machines with slow links and 18,000 stations.

**How it showed.** One machine paused for 0.9 s in the last step. The job said "converged", with over 1,600 stations more than 10% off.

**Cause.** A period of two passes could be [cut short](../the-slowest-machines.md). The slices that it had reached were then scaled up and replaced the whole block's counts. An ordinary cut, or a `--period` that ends within a pass, also left a sample's noise in the block's counts. [The closing step](../closing-the-center.md) took the counts as they were held, and the check of labels allowed for whatever the block called unsure.

**Fix.** A period of two passes is never cut. A block knows whether part of a pass is in its counts (`Held.is_partial`). If so, it completes a pass in the closing step. That step is now also due after a barrier whose counts were unsure. The check allows nothing for a partial pass there.

**What it costs.** A block that was cut in the last step visits the rest of its slices, which is what waiting for it in that step would have cost. It keeps a copy of its counts until then. With `--period`, the closing step is one pass. Neither was timed on a cluster.

**What failed.** At first a cut block made a whole pass. In the test of two slow blocks, cuts then saved 12% of the time, where the test asks for 15%.

**What was left** is [mended too](fits-ended-on-a-samples-counts.md). An estimated pass starts from a whole one, and keeps its allowance.

**Tests.** The last three of `tests/model/test_cuts.py`.
