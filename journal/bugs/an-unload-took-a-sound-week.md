# A mistyped date in `dataset unload` took a sound week for good

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** `unload` removed a week with three sound copies, and asked nothing. If its input had been deleted, nothing could bring it back.

**Cause.** The command is for a week that has lost a file, but never looked whether it had.

**Fix.** A sound week is unloaded only if the nodes find its input files where they were added from. Before it refuses, every copy of that week is read, so that damage at rest does not bar the remedy.

**What was weighed.** Refusing every sound week would end a harmless use, and a flag for consent would be copied with the mistyped command.

**Test.** `tests/cli/test_unloading.py`. `test_an_unloaded_week_comes_back_from_tables_with_a_key` now loses a file first, since a table cannot be found again.

**Cost.** A sound week that came from uploads or tables cannot be unloaded.
