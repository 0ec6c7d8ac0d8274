# An `on_status` that asked the cluster anything hung the export, and so did closing a Cluster under another thread

Status: fixed.
Cases: clients-6

Found by independent testing of the clients (model-run). `job.finish(out, on_status=lambda status: job.versions())` never returned. A later tester found that a thread in `wait` hung for good when another closed the `Cluster`.

**Cause.** The callback ran on the client's event loop, and its question waited for that loop. `close` stopped the loop with calls still on it.

**Fix.** The loop queues callbacks, and the thread that waits for the export runs them. `close` cancels what is running, and those calls raise `ElasticError`.

**Tests.** `test_a_callback_may_ask_the_cluster` and `test_closing_a_cluster_ends_another_threads_wait`. No cost: a slow callback no longer holds up the export.

**After the fix,** its independent test (model-run) got `RuntimeError` in 13 of 90 calls made during a `close`. The ledger was closed before the bridge refused new work. The bridge now refuses and cancels first, and closes the connection as its last act (tests/cli/test_leaving.py).
