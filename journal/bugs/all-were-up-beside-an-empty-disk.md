# Every node was up while a replaced machine's disk was empty

Status: fixed.
Cases: upkeep-7

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A machine was restarted twice and then replaced. All nodes were `up` and none was catching up, which tells the operator to take the next machine. It had 0 of 5 files for another 25 s.

**Cause.** Three stops set it aside. The number of copies wanted was counted among the usable machines, so two were enough. A drain counted in the same way, and called a fourth machine safe to stop with two copies left.

**Fix.**

- A stop that was announced is no failure.
- That alone would have passed the case, and left the same gap after three crashes. So a node that is set aside is `catching up` while files lack a third copy or a second zone without it, and afterwards until the repair has counted them.
- A drain asks for as many copies as the running, undrained machines can keep.

**Tests.** The last two of `tests/simulation/test_commits.py`, with stops and with crashes, with and without zones.

**Cost.** A drain that needs a machine which is set aside waits for it: 30 s at first, and for as long as that machine keeps failing.
