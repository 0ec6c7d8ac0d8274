# A refusal for size could say that 2.1 GB does not fit in 2.1 GB

Status: fixed.
Cases: none

Found by independent testing (model-run).

**Cause.** The need and the memory were both rounded to the nearest tenth of a gigabyte. The refusal for disks had the same fault.

**Fix.** A need is rounded up, and the room down. Memory below a gigabyte is given in megabytes. It cost nothing.

**Test.** `tests/simulation/test_room.py`, with one byte too few.
