# `anomalies` took a baseline in dollars beside cents

Status: fixed.
Cases: none

**Found by** a review of this journal (model-run).

**Cause.** Only the kinds of the values were compared.

**Fix.** A baseline of amounts is refused if its total for a day is ten times the result's, or a tenth of it. Demanding one name for the column would refuse a feed that had renamed it, and miss one that had changed its unit. Units that are closer, such as two currencies, cannot be told from a change in takings.

**Test.** `test_a_baseline_in_dollars_is_refused_beside_cents` in `tests/cli/test_open_figures.py`.

**Since then.** [A row's amount must be as far apart too](an-outage-read-as-another-unit.md).
