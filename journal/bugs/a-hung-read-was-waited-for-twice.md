# A read that hung below a relay was waited for twice

Status: fixed.
Cases: none; the project's records had it from reading the code

**How it showed.** In the simulator, a mount that hung while a node read a header or a sample cost over 50 s, where the patience is 30 s.

**Cause.** A request that is refused on the tree is sent again directly, so that its caller sees the error. Listings refused the second at once, and a shuffle's outcome is kept, but `Describe`, `HashInput` and `SurveyPiece` read again.

**Fix.** They refuse at once for a file whose read still hangs (`Reader.refuse_if_hung`).

**Test.** `any_read_that_hangs_below_a_relay_is_waited_for_once` in `tests/simulation/test_hung_reads.py`.
