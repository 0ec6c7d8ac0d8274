# The lowest versions that were allowed crashed the demo

Status: fixed.
Cases: public-4

**Found by** a model-run test of 94699a4e.

**How it showed.** With pyarrow 21 to 24, `demo`, `report`, `changes` and `table` ended in an `AttributeError`. pip keeps such a release if an analyst has it already.

**Cause.** `OSFile.fileno()` is broken before pyarrow 25, and every check ran on the newest libraries.

**Fix.** Both packages require pyarrow 25. Installing the lowest versions also showed that xxhash 3.4.0 was withdrawn, so they require 3.4.1. All other bounds worked.

**Test.** `./check` runs `tests/lowest_versions.py` on exactly those versions, which took 28 s with their installation. It leaves out the optional libraries.
