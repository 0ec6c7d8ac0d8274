# With twelve nodes a core and full links, a stall can be false or late

Status: open. It has no expected failure, since the simulator has no processors.
Cases: cluster 20

**Found by** [independent testing of the budget](../full-links.md#the-last-form-of-the-budget-tested) (model-run): a false stall of 6 s with 48 nodes on four cores.

**What was tried.** It did not come back in the traced runs of [the late faults](a-fault-on-full-links-shows-late.md), most of which had six nodes a core.
One had 36 nodes on three cores, before that fix. A real fault showed there after 6.1 s, and the leader took 2.1 s to write the stall down. That run was not repeated.
