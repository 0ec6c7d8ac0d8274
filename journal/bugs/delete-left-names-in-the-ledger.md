# `delete` left column names in the ledger, and file names if it was interrupted or raced the listing

Status: fixed.
Cases: restore-14, a later find

Found by independent testing of restores, and of the core under faults (both model-run).

**Cause.** The list of files is a second key. Its erasure kept the schema, was done only by the client and only after a nudge of up to 2 s, and wrote nothing where there was no list yet.

**Fix.** An empty list with an empty schema is written for every run, so that a late listing finds its place taken. The leader does the same for each deleted job that it has not yet seen to.
Erasing the list first was rejected: an interrupt would then leave a live job without its input.

**Tests.** `tests/simulation/test_deleting.py`, which also stages the race with the listing. The cost: a new leader reads one key for each run of each deleted job, a few at a time.
