# A late trial gathered samples after its search had ended, and met an internal error

Status: fixed.
Cases: simulator seed 5015617

**Found by** the simulator, and traced by a review of the design (model-run).

**Cause.** A paused searcher woke to `RunTrial` and `EndSearch` together. The trial passed its check, the end dropped the samples, and the trial then gathered new ones, from a node whose block was still being rebuilt. That raised `KeyError`, which `Scope.once` kept for the whole epoch. Three internal errors fail a job.

**Fix.** Nothing is gathered for a search that has ended. A node refuses an excerpt of a block that it lacks as `missing`, before `once` could keep the refusal.

**Test.** `tests/simulation/test_late_trials.py`. The seed itself had stopped reaching the bug through changes of timing.
