# A loaded job was not cut anew when no survivor could train two blocks

Status: fixed.
Cases: none. Found while fixing [the same stall for want of room to build](a-survivor-needed-room-to-build-all-its-blocks.md).

**How it showed.** If what a block cannot spill in training took over half of a machine, the loss of one machine stalled the job with "too few nodes are left", although fewer and larger blocks would fit. With 150,000 stops at rank 32 on four machines of 950 MB, it needed "917 MB of memory on m1, which has 800 MB".

**Cause.** Each block has its own copies of the shared rows. A deal joins a node's ranges into one block, but it served only speed: it needed large blocks, one private shard to a block, and room for everything in memory.

**Fix.** Where whole blocks have no room, `dealing/recutting.py` gives one block to each node that has. Its entries and private rows come a piece at a time into pages that may spill, and versions are saved in the stored shards as before. Only the private part of its memory is taken to grow. Loading again was ruled out, since it gives up saved versions and needs the input.

A job still stalls if the larger blocks have no room either, or if its blocks cannot be dealt: under `--grid` or `--partition ranges`, with several modes split, or with several nodes to a block.

**Measured** on four machines of 800 MB, with 24 million nonzeros of 3 million cards and 100,000 stops. Every run converged, and those that were verified passed. The figures are the anonymous memory of the fullest machine, without etcd.

| One machine is killed | Before, MB | After, MB |
|---|---|---|
| In training | 783 | 689 |
| In the search, first build | 695, 782 | 1,178, 951 |
| In the search, once the old trial is awaited | 789, 767 | 853, 931 |

**What failed.** In the first build, a trial of the old cut ran on beside the new samples.

**The search's peaks.** A loss in the search still took a machine up to 16% over `--memory`, and 21% in one run of independent testing (model-run). Traces of the nodes' allocations showed two peaks that the estimate did not count. Both are the search's own: with no loss, one machine reached all of its 730 MB.

- Both samples were assembled at once, each beside its excerpts, while the node also cut excerpts for others. A node that spills now assembles one at a time.
- Grouping a mode's rows took 240 MB where 78 were counted: a copy of the sample, an index of 8 bytes an entry, and 64 bytes a slice. The copy is now made last, the index is dropped early, and the slices come 524,288 at a time.

With 5 million nonzeros of a million cards and 70,000 stops on four machines of 730 MB, the fullest machine after a loss took 775, 822 and 848 MB before. It took 627, 667, 667 and 719 MB after, of which the first three were without the runs of slices.
With 12 million nonzeros of 3 million cards it took 793 MB of 800, in one run, so little is to spare. The case in the table above was not measured again: a like one was refused at once, with its figures.
One earlier trace had 150 MB more in use throughout a trial. That did not recur, and was not explained.

**Cost.** Each such epoch reads the private labels, and copies the node's entries once more. A node that gains slices refits all its rows.

**Tests.** `test_it_is_cut_anew_if_no_survivor_can_fit_two_blocks` and `test_a_new_cut_amid_random_faults` in `tests/simulation/test_survivors_room.py`. The second also passed on 60 seeds.
For the peaks, `test_a_node_that_spills_assembles_one_sample_at_a_time` there, and `tests/model/test_grouping_memory.py`.
