# A dataset's fit compared options and not rows

Status: fixed.
Cases: none

Found by independent testing of the fix in `a-dataset-ignored-how-cells-were-to-be-read.md` (model-run). A fit refused a `--missing`, `--thousands` or `--time-format` that changed no row, which e85b66e took. Beside `--unknown` it ignored a marker that did: 2,700 taps for 2,337. A later add missed a marker in the keys.

**Cause.** The fit judged by the options alone, and the add's search left out the keys.

**Fix.** A fit makes the add's checks, on the weeks that it reads, and they cover keys. A first format passes if it has day and month in the order in which they were read.

**Tests.** `tests/cli/test_said_and_stored.py`.

**Cost.** A fit with a new marker reads its weeks once more. It was not timed.
