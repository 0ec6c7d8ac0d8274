# Disks that were full for a moment, before the first version, failed a job as too large

Status: fixed.
Cases: a later find

**Found by** independent testing of the latest fixes to jobs (model-run).

**How it showed.** Another program filled three disks of 16 MB while a Poisson fit of rank 96 had saved nothing yet. The job failed at once as bad input, needing "about 20 MB". It had used 0.8 MB.

**Cause.** New with the fix of [the disk estimate](disks-were-judged-by-what-was-free.md). A refused version makes the coordinator ask whether empty disks would do. With no saved version to go by, it took the uncompressed size: the very guess which that fix had shown to be up to 14 times too high.

**Fix.** The guess is gone. The owners pack the refused shards and say what they weigh (`WeighShards`), and that is judged as a saved version's size is.

**Tried first.** Requiring room for only one such version. The simulator's test of disks that are too small then stalled for good: its disks hold one version, and the job needs four.

**Test.** `tests/simulation/test_first_version_refused.py`.

**Cost.** One more packing of a refused first version. A job is still judged by four versions of today's size, although later ones may be sparser.
