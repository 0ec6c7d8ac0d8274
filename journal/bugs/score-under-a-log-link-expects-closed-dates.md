# Under a log link, `score` holds a closed date against the patterns

Status: open.
Cases: none

**Found by** reading the fix for other losses (model-run).

**How it shows.** Under `poisson-log`, a week with a closed Friday scores 0.671, and an ordinary one 0.992.

**Cause.** No scaling of the fixed rows takes a day out of such a model, so [the fix for other losses](score-held-a-closed-date-against-the-patterns.md) does not apply.

**Not built.** Closed dates could join the list of outages. Named in `--unknown` alone, that Friday gives 0.993, and with `--closed` too, 0.671. A fix must also keep inherited outages, and closed dates that had service.

**Test.** An expected failure in `tests/cli/test_closed_rows.py`.
