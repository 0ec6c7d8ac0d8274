# A block that came back from its copy forgot its unknown cells

Status: fixed.
Cases: core-1a, core-1b

**Found by** independent testing of running fits (model-run).

**How it showed.** Three machines of 500 MB fitted 48 million nonzeros with `--unknown`, and one was killed after `loaded`. The job converged and reported a fit of 0.4755, while its factors recomputed to 0.4939.

**Cause.** A block of over a quarter of a node's memory is stored in several files. `_fetch_runs` joined them by calling `Block(...)` with five fields. `mask` and `only_given` came later, with defaults, so nothing complained. A deal joined runs in a second place, and did it rightly. The files were sound, and each one's checksum covers all its fields, so no further checksum of the files would have helped. One test had masks and another had cut copies; none had both.

**Fix.** `protocol/load/runs.py` is the one way to cut and join, for copies and deals. It starts from a run and replaces only what depends on the slices, so a future field is carried along. The files are as before, so a job of e85b66e gets its masks back too.

**The same mistake elsewhere.** `run_of_slices`, `renumbered` and the search's samples also listed a block's fields, though none lost any. They now use `replace`, which leaves one construction in the product: where a block is first opened. A script listed every construction that copies fields by name and omits others. Those on the paths of blocks, samples, shards and versions were read, and omit theirs on purpose.

The reading found one more fault: a fetched mask was a view of its file, which kept the whole file in memory. It is now copied.

**Tests.** `tests/simulation/test_fetched_blocks.py` stores and fetches 100 seeded blocks in 1, 2 and 7 files, with files that get no slice and masks on the slice mode, and compares their bytes. It fails if `Block` gains a field that it does not fill. It also restarts a node under a job that spills. `tests/faults/test_large_blocks.py` kills two of five real machines under fits that are cut up, spilled and masked, and recomputes each loss. The cases now report and recompute 0.50122 and 0.36445.

**Cost.** A copy of the mask for each fetched file. Not timed.
