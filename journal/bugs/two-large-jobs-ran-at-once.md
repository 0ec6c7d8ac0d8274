# Two large jobs ran at once

Status: fixed.
Cases: none

**Found by** the simulator's dataset seeds 900720005 and 400720060, at e85b66e. Later commits run those seeds differently, so both were traced there.

| Cause | Fix |
|---|---|
| The lead was handed over while an add loaded, so the add kept its state. It read the ledger for earlier changes before it joined the line, and a queued job took its turn meanwhile. | A job that is under way joins the line at once, and is first in it. |
| An add found nothing new, and so needed no turn. Its dataset was then deleted. In its next epoch it had files to load, and kept its nodes. | An add that finds files only later gives its nodes back, and waits. |

**Test.** `tests/simulation/test_one_large_job.py` stages both, and both failed before.
