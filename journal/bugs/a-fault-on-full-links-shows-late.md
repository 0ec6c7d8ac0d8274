# On full links, a machine that loses its large packets shows after more than 5 s

Status: open. It has no expected failure, since no test shows it yet.
Cases: cluster 6

Found by independent testing of the budget (model-run): [5.1 to 6.2 s](../full-links.md#the-last-form-of-the-budget-tested) on real processes, with a queue of 1 s.

**What was tried.** `tests/simulation/test_faults_on_full_links.py` cuts both directions at queues from 5 ms to 1 s, and passes. We guessed that the machine's complaints make its heartbeats large enough to be lost too.
With heartbeats above 1,400 or 576 bytes lost, on 4 machines of 4 nodes and 6 of 3, the simulator showed the stall after 3.3 to 3.8 s. So the cause is probably in what it leaves out: the server's side of a stuck reply, handshakes, or TCP's own timers. The real run was not repeated.
