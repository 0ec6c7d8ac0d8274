# `assign` dropped a card's patterns beside a giant station

Status: fixed.
Cases: none

**Found by** trying what [an earlier entry](faint-tables-beyond-poisson.md) had left untried. Beside a station with 30,000 times the others' counts, three components of about 1,740 counts each were assigned 0. At 1,000 and 3,000 times they were 1 to 3% short.

**Cause.** Entries under 1e-4 of a row were dropped as negligible, and the steps stopped at the same part.

**Fix.** A slice of which that part is more than its smallest value is fitted again, to 1e-7, and nothing of it is dropped. The slice alone decides, so its row still depends on no other.

**Cost.** Such slices take up to 200 more steps. A card needs over 10,000 taps for that. It was not timed.

**Test.** `tests/cli/test_small_shares.py`.
