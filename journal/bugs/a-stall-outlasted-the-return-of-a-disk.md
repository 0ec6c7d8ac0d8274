# A stall outlasted the return of a disk by one save

Status: fixed.
Cases: none

**Found by** `test_a_stall_clears_within_5_seconds_of_a_missing_file`, which took 5.2 s once other heartbeats had shifted its timing.

**Cause.** A job that had kept failing to save went on showing that until its next version, although the files had come back with their disk.

**Fix.** A copy that appears ends that doubt. The test is unchanged.
