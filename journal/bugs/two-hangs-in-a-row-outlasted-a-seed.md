# Two hangs of the input in a row kept a job from ending in time

Status: fixed.
Cases: simulator seed 1077000042

**Found by** 8,000 fresh simulator seeds, and traced from the seed's log on the old code.

**How it showed.** The job was still `stalled` 180 s after the faults, with one machine's mount left hanging.

**Cause.** A first hang on all machines ended after the readers had given up, which doubles their patience to 60 s. The job then met the lasting hang in `SurveyPiece`, below a relay. The refusal came at 160 s, the request was sent again directly, and [that waited as long again](a-hung-read-was-waited-for-twice.md).

**Fix.** That of the linked bug. The seed passes with its limits unchanged, but timing has given it another story.

**Test.** `a_hang_that_follows_a_mended_one_is_waited_for_once` in `tests/simulation/test_hangs_in_a_row.py`, which fails with the bug put back.
