# One lost machine stalled a loaded fit for good

Status: fixed.
Cases: `one_lost_machine_stalls_a_spilling_fit.py`, from independent testing of the core (model-run).

**How it showed.** Four machines with `--memory 550MB` had loaded 51 million taps. After one was killed or drained, the job said "too few nodes are left for the job: it needs 505 MB of memory on w1, which has 400 MB". The same fit, submitted then, converged on the three. e85b66e does the same.

**Cause.** A survivor was judged as in a first load, as if it built both of its blocks at once. One was already built.

**Fix.** In a loaded job a node needs room to build only one block (`placing.least_bytes`). On a host that cannot build all at once, the nodes first spill the blocks that they have, and each builds one lost block an epoch. The search and the storing of blocks wait meanwhile. Making lost labels again reads all blocks at once, so it keeps the old test.

**What failed.** Counting a built block at its size in memory still gave 424 MB, so it has to be spilled. With the search and the storing of blocks beside the building, the job converged, but a machine reached 770 MB.

**Cost.** The job converged 10 s after the kill. Sampled every 20 ms in one run, the machine with two blocks had 576 MB of anonymous memory for under a second, which is 5% over its size, and otherwise at most 508 MB. A load on three machines reached 482 MB. Jobs that had room before are not affected.

**Test.** `test_a_survivor_needs_room_to_build_only_one_block` in `tests/simulation/test_survivors_room.py`. [A job whose training has no room](a-loaded-job-is-not-cut-anew.md) is cut anew.
