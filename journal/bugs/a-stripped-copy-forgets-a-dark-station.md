# A stripped copy forgets a station that was wholly dark

Status: open. Cases: none.

**Found by** independent testing of an analyst's figures (model-run).

**How it shows.** `anomalies` of a stripped copy lists the station when it is back: 8,119 taps, and 0 expected. e85b66e does too. The whole result gives the right answer, but its notes call the station "(withheld)".

**Cause.** A label is shown only if ten riders are known to use it, and a dark one has none. `strip` drops the doubts of labels that are not shown, since the table names them.

**Why it is open.** Keeping the label would publish one that the privacy rule withholds, and a hash of it can be guessed. The copy could record how many unobserved labels it lacks, and then leave new labels of that mode unjudged. That needs a new field, and was not built.

**Test.** An expected failure in tests/cli/test_beside_unobserved.py.
