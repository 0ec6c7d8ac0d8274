# A refused add advised options that only the first add may give

Status: fixed.
Cases: none

**Found by** independent testing of the upgrade (model-run).

**How it showed.** For two spellings of an id it advised `--exact-labels` or `--strip-zeros`, and then refused those.

**Cause.** It passed on the message of a fit.

**Fix.** A later add advises to write the new files alike, to erase one spelling if both are stored, or to begin a new dataset with the option.

**Test.** `test_a_later_add_advises_no_option...` in `tests/cli/test_tidied_folders.py`.
