# An overdue version blamed "a disk or a link", and named no machine

Status: fixed.

**Found by** independent testing (model-run), with one worker paused for 95% of each second.

**Cause.** Replies are added up in the tree, so the coordinator did not know whose was missing. A version was also overdue below 10 MB/s, which a full link need not reach.

**Fix.** The coordinator repeats the outstanding requests to each node, and names the machines that do not answer in a second. The limit is 0.25 MB/s.

**Test.** `tests/simulation/test_slow_machines.py`.
