# A command that was stopped while it read a Delta table could abort

Status: fixed for the command. A Python program can still abort, but only if a call returns over 2 s after its exit began, and just as Python shuts down.

**Found** by a whole run of the tests: `test_a_signal_ends_the_wait_for_a_tables_file` got SIGABRT in place of status 143. Repeated under load, 4 of 60 runs for Delta did, and none of 60 for Iceberg.

**The cause.** A signal leaves the reading threads behind, since they cannot be cancelled. One that came back from native code while Python shut down died in `PyGILState_Release`.

**The fix.** If such a thread is left, the command runs its clean-ups, flushes its output and exits without shutting Python down. Then 0 of 240 runs aborted.

**Test.** `test_python_is_not_shut_down_under_an_abandoned_call` failed first, and does not depend on timing.

**In a user's program** we cannot skip Python's shutdown, or even learn the exit status. So it now waits up to 2 s at its exit for such calls. To wait without a limit would be safe, but would hang a program whose server is silent. `test_a_program_lets_an_abandoned_call_return_before_python_shuts_down` failed first. The aborts themselves were not counted again.
