# `verify` failed a right result if no outage lay in its period

Status: fixed. Cases: answers-4a, answers-4b.

**Found by** independent testing of an analyst's quarter (model-run). It ended with a `KeyError` and status 1.

**Cause.** With no row in the period, the folding had modes of time but no modes, and `verify` looked up the one in the other.

**Fix.** `observed.folding_of` gives none then, and `verify`, the export and the report ask it.

**Test.** The third week of each history in tests/cli/test_unobserved.py inherits such a list.
