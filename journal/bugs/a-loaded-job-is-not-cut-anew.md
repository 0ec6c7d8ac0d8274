# A loaded job is not cut anew when no survivor can train two blocks

Status: open.
Cases: none. Found while fixing [the same stall for want of room to build](a-survivor-needed-room-to-build-all-its-blocks.md).

**How it shows.** If what a block cannot spill in training takes over half of a machine, the loss of one machine stalls the job with "too few nodes are left", although fewer and larger blocks might fit. The job goes on when a machine comes, and `restart` cuts it for those that are left.

**Cause.** Dictionaries and versions are stored by the layout's blocks, so a layout is never replaced.

**What was tried.** Building in turn was built and measured. It mends the stall where loading sets the peak, and not this one. These were only reasoned about:

| Option | Obstacle |
|---|---|
| Load again, as `restart` does | It gives up saved versions, against P1. It also needs the input, which a loaded job must do without. |
| Deal ranges to nodes that spill | A node holds the parts and the joined block at once, and a range travels as one message. Joining would have to stream through the disk. This is the likeliest fix. |

**Test.** `test_it_is_cut_anew_if_no_survivor_can_fit_two_blocks` in `tests/simulation/test_survivors_room.py`, an expected failure.
