# A signal could fail to end the wait for an Iceberg table

Status: fixed.

**Found** when `test_a_signal_ends_the_wait_for_a_tables_file` timed out on busy cores. Repeated there, 4 of 150 runs did.

**The cause.** A dump of one such command showed its main thread asleep on a lock of the library's pool, with the handler not run. Python runs a handler only in the main thread, and a signal that reaches another thread does not wake it. That this is what happened is inferred: the signal came while the pool was starting threads.

**The fix.** The library's waits now go through `interruptibly`, as Delta's did, and that wakes four times a second. Then none of 150 runs timed out.

**Test.** `test_so_does_one_that_reaches_another_thread` aims the signal at another thread, and fails without the waking. Its twin for Delta hung, probably since that library holds the interpreter's lock while it asks a server in the same process, and was dropped.
