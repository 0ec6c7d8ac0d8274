# A wait names only the first of a machine's missing disks

Status: fixed.
Cases: none

Found by [a second reading of the deleted tests](../rereading-the-loosened-tests.md) (model-run). With two disks of one machine unmounted, the job rightly waits, but its reason names one. Before 9dda6a96 a test required both in the machine's listing. That test did not read the message, so this may be no regression.

**Cause,** by reading. The verdict on a listing keeps one trouble for each machine.

**Fix.** The trouble names the machine's other missing disks too. They come first, so the command to type stays at its end.

**Test.** `test_every_missing_disk_is_named` in `tests/listing/test_missing_disks.py`.
