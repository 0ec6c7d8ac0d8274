# A name in object storage could mean two things, and the wrong objects were fitted

Status: fixed.
Cases: none yet; `s3_object_behind_a_prefix.py` and `s3_brackets_read_a_neighbour.py` of the testing of the clients

**Found by** independent testing of the clients (model-run).

**How it showed.** Spark had written `taps.parquet/part-*`, and pandas later the object `taps.parquet`: the stale 1,000 taps were fitted, not the 5,000. The prefix `week[1]` also read `week1`: 4,000 taps for 1,000.

**Cause.** The object was looked for only if the prefix was empty. A pattern was matched both as it is written and as a glob, where on a disk a name that exists wins.

**Fix.** An object beside a prefix with data is refused, unless the object is empty, which is how some programs mark a folder. The part of a pattern that exists as it is written confines the match; the one listing shows which.

**Tests.** `tests/cli/test_object_names.py`.

**Cost.** One more request for each pattern without a wildcard.

**Through a parent or a glob.** Independent testing of the clients and connectors (model-run): an object and a prefix of one name were refused only where that name was the input, and were otherwise added up. The check is now on all that a pattern finds. Test: `tests/cli/test_object_names.py`.
