# A command that was stopped while it read a Delta table could abort

Status: fixed for the command. A Python program that exits at such a moment can still abort.

**Found** by a whole run of the tests: `test_a_signal_ends_the_wait_for_a_tables_file` got SIGABRT in place of status 143. Repeated under load, 4 of 60 runs for Delta did, and none of 60 for Iceberg.

**The cause.** A signal leaves the reading threads behind, since they cannot be cancelled. One that came back from native code while Python shut down died in `PyGILState_Release`.

**The fix.** If such a thread is left, the command runs its clean-ups, flushes its output and exits without shutting Python down. Then 0 of 240 runs aborted.

**Test.** `test_python_is_not_shut_down_under_an_abandoned_call` failed first, and does not depend on timing.
