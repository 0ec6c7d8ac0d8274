# A loaded job was not cut anew when no survivor could train two blocks

Status: open for the memory under "Cost", which has no test.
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

**Cost.** A loss in the search still took a machine up to 16% over `--memory`, and 21% in one run of independent testing (model-run). In one timed run the peak was the search's own, 716 MB in a node for 645 MB before the loss. What holds the difference was not traced. Each such epoch reads the private labels, and copies the node's entries once more. A node that gains slices refits all its rows.

**Tests.** `test_it_is_cut_anew_if_no_survivor_can_fit_two_blocks` and `test_a_new_cut_amid_random_faults` in `tests/simulation/test_survivors_room.py`. The second also passed on 60 seeds.
