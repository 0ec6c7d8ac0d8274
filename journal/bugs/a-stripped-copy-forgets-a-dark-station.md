# A stripped copy forgets a station that was wholly dark

Status: fixed. Cases: none.

**Found by** independent testing of an analyst's figures (model-run).

**How it shows.** `anomalies` of a stripped copy lists the station when it is back: 8,119 taps, and 0 expected. e85b66e does too. The whole result gives the right answer, but its notes call the station "(withheld)".

**Cause.** A label is shown only if ten riders are known to use it, and a dark one has none. `strip` drops the doubts of labels that are not shown, since the table names them.

**Fix.** Keeping the label would publish it, and a hash of it can be guessed. So the copy records only how many unobserved labels it lacks, in `withheld_gaps`. Every label of that mode which it lacks then counts as unobserved, and the note says how much of the input that is.

**Cost.** Against such a copy a station that is really new is not listed either. If the mode is not in `--by` and is too long to add, `anomalies` asks for the whole result. The notes still say "(withheld)". A warm start from the copy was not tried.

**Test.** `test_a_stripped_copy_takes_no_dark_station_for_an_anomaly`.
