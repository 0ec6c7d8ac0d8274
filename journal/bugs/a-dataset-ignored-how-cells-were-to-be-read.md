# A dataset ignored how cells were to be read

Status: fixed.
Cases: none

Found by independent testing of datasets (model-run). `--missing UNKNOWN --drop-incomplete` gave 4,662 taps on files, 5,600 on their dataset, and 5,126 from a later add. A table of the options showed that a fit also ignored `--thousands`, `--date-order`, `--time-format` and `--columns`. And a warm start forced one dataset's `--day-starts` on another.

**Cause.** A job could not tell its command's word from its warm start's, so it overruled both. An add did not look at the stored rows.

**Fix.** A warm start marks such options as `borrowed`, and a command's own are refused where they differ. An add with a new marker searches the stored labels and values. Refusing every later `--missing` would have broken what the manual allows. What it missed is in `a-late-marker-misses-times-and-dropped-rows.md`.

**Tests.** `tests/cli/test_said_and_stored.py`.

**Cost.** That one add reads all stored rows. It was not timed.
