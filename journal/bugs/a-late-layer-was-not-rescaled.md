# A late layer was not rescaled

Status: fixed.
Cases: core-1

**Found by** a model-run test of 94699a4e. On seven nodes whose grid split the stations, one node stood still for 0.2 s at a time. The job said `converged`, and the worst station's total was 0.55 to 8.2% off.

**Cause.** A shared row is its counts over the component's total, and every step changes that total. A step went only to the owners of the blocks that it named. So if all blocks of a layer were late, its rows kept their old scale, and since blocks send only differences, the error stayed. The fault checker's replay and the in-process harness made the same mistake, so both agreed with it.

**Fix.** A step that changes the totals reaches every owner of a shared mode, and `merge` rescales rows that get no proposal. [The closing step](../closing-the-center.md) would by itself have mended the final version, but not the training or the other versions. The worst station is now 0.14 to 0.25% off in five fits, as without delays.

**Cost.** One small call in a step to each owner whose blocks are all late. On the default grid there is none.

**Tests.** `test_a_shard_that_a_step_does_not_touch_keeps_its_counts`, and the late nodes in `tests/simulation/test_faulted_against_clean.py`.
