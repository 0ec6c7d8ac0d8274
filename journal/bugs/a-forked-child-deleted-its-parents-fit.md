# A forked child that exited deleted its parent's only copy of a fit, or hung

Status: fixed.
Cases: clients-5

Found by independent testing of the clients (model-run). After `result = fit(...)` without `out`, a child's `sys.exit(0)` removed the result's folder. A child of a process with an open `Cluster` waited for good for a thread that it lacked.

**Cause.** Finalizers and context managers ran in whichever process ended.

**Fix.** A scratch folder and its janitor know their process, so a child can neither remove the one nor dismiss the other, by a finalizer or by leaving a `with`. A `Cluster` closes only in its own process, and refuses a child's calls with a message.

**What we had not expected.** With the hang gone, the child died of SIGSEGV at its exit. libuv joins its pool's threads in a destructor, and uvloop starts that pool even to resolve a numeric address in `sock_connect`.
The client's loop now resolves addresses without it.

**Test.** `test_a_forked_child_leaves_its_parents_fit_and_cluster_alone`. No cost.

**One more form,** found by the independent test of this fix (model-run): a child that was forked inside `on_status` left `fit` through its `with` blocks, and so stopped and removed the fit's own cluster. Only the scratch folders had been given an owner. `local.starting` now cleans up only in the process that entered it (tests/cli/test_leaving.py).
