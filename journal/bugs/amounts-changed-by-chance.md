# The report of a fit of amounts listed chance as changes

Status: fixed.

**Found by** independent testing of an analyst's weeks (model-run). With steady ridership and `--value cents --value-is amount`, "What changed" listed six hours and a station, by up to 12%. `e85b66e` does so too.

**Cause.** A sum's deviation was taken to be its root, as for a count. With fares of 200 cents that is 14 times too small. Only `anomalies` knew of amounts.

**Fix.** The variance is multiplied by what one event is worth, Σv² / Σv. The result records its cells' `squares`, which are divided by the rows in a cell. A row's mean amount would have been simpler, but a few monthly passes among single fares make the true figure twelve times that. It serves for earlier releases' results, which have nothing else.

A value that is neither called `count` nor declared may be either. The report lists what holds for an amount, and names the words that give the rest.

**Test.** `tests/cli/test_changes_of_amounts.py`. All three cases failed before.

**Cost.** Where rows are sums already, or cells hold very unequal numbers of rows, the noise is overrated and small changes are not listed. A table of counts under another name needs `--value-is count` for those, as `anomalies` did already.
