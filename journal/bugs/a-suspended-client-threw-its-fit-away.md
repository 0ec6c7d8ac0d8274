# A `fit` that was suspended took its own sleep for a stall, and an export gave up on the ledger after 30 s

Status: fixed.
Cases: a later find

Found by independent testing of the core under faults (model-run). After Ctrl-Z and `fg`, a fit said "stalled for 6.3 s", ended with 4 and removed its cluster, though the job had trained all along.
An export ended with 1 after 30 s without the ledger, whatever `--stall-timeout` said.

**Cause.** Each wait had its own reading of the clock, which also runs while the process does not. The one bad look was the client's own timeout, which ran out as it slept. The export's waits knew only of nodes.

**Fix.** `access/patience.py` is the one clock for `wait` and exports. It counts ticks of the event loop, each for at most a second, and repeats calls while the ledger is away. Counting from the first bad look
would not have done: a brief real stall before the sleep gives the same false verdict. Requests to object storage, which have no loop, count each attempt for at most its own timeouts.
A job that is deleted during a wait now ends it with 1, and not with the 2 of bad input.

**Tests.** `tests/cli/test_waiting.py` and `tests/simulation/test_export_outages.py`.

**Cost.** A client that is starved of the processor gives up later than its timeout says.
