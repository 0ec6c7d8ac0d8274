# A replacement that once started too early stayed refused

Status: fixed.
Cases: upkeep-8

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** With the old machine drained and stopped, every start of the new one ended with "another running machine is named m4".

**Cause.** Two machines that were seen with one name are never again taken for one, since each may have input. Nothing lifted that for a replacement.

**Fix.** The second is taken in once the operator has drained that name and the first is down. The refusal says so.

**Test.** `test_a_replacement_that_started_too_early_joins_once_the_drained_machine_has_stopped` in `tests/simulation/test_operators_steps.py`.

**Cost.** None.
