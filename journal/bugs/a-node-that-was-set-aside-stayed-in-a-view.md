# A node that was set aside stayed in a view, and a queued job hid the stall

Status: fixed.
Cases: history-4; simulator seeds 1005062997, 1005004791 and 1077003238

**Found by** the simulator, and shown on real processes by a check of clients' records under faults (model-run). Seed 1077003238 was traced later: it passes on the old code with only the watch mended.

**How it showed.** A job insisted on a cut for minutes while the job beside it moved off the faulty machine. If it had not been listed yet, it said `queued`, so `--stall-timeout` never fired.

**Cause.** The share was chosen, a ledger write was awaited, and only then did the view note which nodes were usable. The watch looked for nodes that were set aside only when that list changed. Separately, the watch wrote no holdup while the state was `queued`.

**Fix.**
- The watch compares the view's members with the present state at every tick.
- The share is taken again after each write until the record agrees, so nothing is awaited between the choice and the view. That also closes the same window for a node that joins.
- A holdup shows in every state. A job that really waits for its turn stays `queued`, unless every job that has nodes has been stalled for 3 s. Then it names one of them, so that its own `--stall-timeout` fires too.
- Looking for the same mistake found another: nobody is set aside for a cut of which one end is drained, and a job leaves a drained machine only at a save, which the cut prevents. So draining the faulty machine, as an operator would, stalled the job for good. Such a cut now ends the epoch after a patience.

**Test.** `tests/simulation/test_changing_views.py`. Each story failed before its fix. A first version of the story of the share passed on the old code too: only an uploaded job takes its share before its first view.

**Cost.** A job that lists its input shows `stalled` for a fault on any node, as it uses them all for that.
