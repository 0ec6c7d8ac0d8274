# Keys that were limited to a prefix could not write a result there

Status: fixed.

**How it showed.** With keys for `team/week/*`, `--out s3://lake/team/week` was refused with a bare 403. The last release took it if the keys could list `team/week*`, and refused it otherwise.

**Cause.** An export first asks whether its destination is an object. That had become a HEAD of `team/week`, which is not below the prefix.

**Fix.** An object that the keys cannot see is no obstacle. The listing that follows still reports keys that reach nothing.
A server that answers 403 for a missing object within the prefix is still refused, since that cannot be told from one that may not be read.

**Test.** `test_keys_that_reach_only_below_the_prefix_write_and_replace_its_result`.
