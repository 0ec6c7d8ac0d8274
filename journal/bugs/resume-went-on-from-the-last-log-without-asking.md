# With most disks empty, `resume` went on from a log that might lag, and did not ask

Status: fixed.
Cases: none

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Two of three hosts had committed without the third, and came back with empty folders. A plain `resume` took the third's log, and their writes were gone. The promises allow that only after `--lose-history`.

**Cause.** `loses_history` took "all hosts answer" for "all is known". It reasoned that what was on lost disks is lost already. But a disk may only be unmounted, and the operator should hear of a loss either way.
The same shortcut let the ledger go on *unasked* with one log, one empty disk and one copy of the first.

**Fix.** One rule in every case: the logs that can be heard must meet every majority of the last members. That all answer now only lets learners count. So one empty disk of three, two of five,
and empty hosts that had no seat still need no flag.

**Test.** `tests/cluster/test_lost_disks.py`. Two older tests that resumed from the last disk now give the flag.

**Cost.** That flag, also where the last log happens to be whole, since nothing can show that it is.

**It defeats two cases.** restore-2a and restore-2b remove two hosts' logs and expect a plain `resume` to bring the job back. It now refuses, so they report the job as lost. A copy that follows the refusal's advice, and adds the flag, found the job in both forms.
That copy has had no second reader. Whether asking is worth it where every host answers is not settled.
