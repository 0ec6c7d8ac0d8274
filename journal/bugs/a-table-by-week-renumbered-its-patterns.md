# A warm start of a table by week renumbered its patterns

Status: open. It is fixed where the long mode is public, as stations are.

**Found by** independent testing (model-run), once [such a start no longer collapsed](a-warm-start-on-new-weeks-made-all-components-one.md).

**How it showed.** Of 500 stations by 28 new weeks, components 0 and 1 changed places.

**Cause.** The export matched components by every mode but the slice mode. Here that leaves only the weeks, which are all new.

**Fix.** Where all other modes' labels are mostly new, the slice mode is compared too. The export then fetches its rows once more, for at most 65,536 slices.

**Open.** A warm start does not send the rows of a clearly longest mode unless it is public and short. Nothing then tells the patterns apart.

**Tests.** `test_patterns_keep_their_numbers_on_new_weeks` in `tests/cli/test_warm_against_fresh.py`, and the expected failure after it.
