# A glob in `s3://` was refused for a key that it does not match

Status: fixed. It was a listed known issue.

**How it showed.** `s3://lake/taps-*/*.csv` was refused if the bucket also had `logs//b.csv`. So was a prefix with `_temporary//b.csv` below it.

**The cause.** A key with `//`, `.` or `..` is refused, since servers disagree on what it names. The listing did so for every key under the glob's fixed part, before the glob was applied.

**The fix.** Such a key is refused only if the pattern matches it, as it is or without its odd parts. Any other is left out. To look only at the key as it is would have dropped `taps-1//b.csv` in silence, which was most likely meant.

**Test.** `test_a_key_with_two_slashes_is_refused_only_if_it_may_be_meant`, of which three cases failed first. It cost nothing.
