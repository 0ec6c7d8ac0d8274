# A finalizer deadlocked a node, and an add hung with no fault

Status: fixed.
Cases: none

**Found by** a full run of the tests, one in five of the same source. The bug is in `e85b66e` too, by its code.

**How it showed.** An add of five rows stayed in the phase `build` for the test's 600 s, and showed no stall. At the next job the leader froze whole. A loop of that one test on unchanged local clusters hung 3 times in about 1,500 rounds.

**Cause.** Before each native call, a thread asks `GivingWay` whether it must stand still for another job, and that takes a lock. Native memory was freed by finalizers that made such a call.
A refused add leaves its lanes as garbage in a cycle. If the collector then ran while a thread held that lock, the thread waited for itself. The event loop went on, so the node looked well, until its next piece of work took the same lock.

**Fix.** `bindings.freed_with` hands the native function itself to the finalizer, so no code of ours runs in it. That also keeps a finalizer from standing still under some other lock.
The other finalizers only close a file, fill a `SimpleQueue` or take a reentrant lock. We also listed the generators that the collector may close: they release only files and threads.

**Test.** `tests/cluster/test_finalizers.py` failed before the fix. The loop then ran over 2,800 rounds with no hang.

**Wrong guess.** We first blamed the new spilling of unfinished files, since it was the newest code with a lock. Five rows never spill. What told was the second clue: only a lock that workers share with the event loop can freeze a node at its *next* job. `py-spy dump` of the hung nodes then showed `goes_first` twice in one stack.

**Cost.** None.
