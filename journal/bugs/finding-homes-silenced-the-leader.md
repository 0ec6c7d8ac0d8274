# Finding the homes of a dataset's files silenced the leader of a large cluster

Status: fixed.
Cases: none

**Found by** the first test that gave a whole leader 512 machines of 16 nodes. One step of its loop took over 6 s of processor time there, after a count of a dataset's copies. Every change is followed by such a count.

**Cause.** `homes_by_file` worked out the number of copies anew for each node, and that goes through all nodes. The earlier test at this size had no upkeep.

**Fix.** It does so once, and lets the loop turn after every 500 nodes. Of the same kind, each node's listing named every folder of the dataset, also those in which it had nothing. It now leaves those out.

**Test.** `tests/simulation/test_the_leader_at_full_size.py`. A first form counted calls, and missed this step, whose loops make none. It counts lines: 136 million without the fix.

**Cost.** The test takes three to four minutes of a core, and up to 6 GB. No host holds so many real nodes.
