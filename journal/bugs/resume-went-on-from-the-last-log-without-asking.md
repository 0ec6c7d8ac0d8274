# With most disks empty, `resume` went on from a log that might lag, and did not ask

Status: fixed.
Cases: restore-2a, restore-2b

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Two of three hosts had committed without the third, and came back with empty folders. A plain `resume` took the third's log, and their writes were gone. The promises allow that only after `--lose-history`.

**Cause.** `loses_history` took "all hosts answer" for "all is known". It reasoned that what was on lost disks is lost already. But a disk may only be unmounted, and the operator should hear of a loss either way.
The same shortcut let the ledger go on *unasked* with one log, one empty disk and one copy of the first.

**Fix.** The logs that can be heard must meet every majority of the last members. That all answer now only lets learners count. So one empty disk of three, two of five,
and empty hosts that had no seat still need no flag.

**The first fix refused too much.** restore-2a and restore-2b remove `etcd/member` on two hosts, and a plain `resume` no longer brought their job back. The flag guards what could still be saved, and there nothing could.

| With every host answering, and most without a log | restore-2a, 2b | This bug |
|---|---|---|
| Always ask | both show | closed |
| Never ask, as b34adea | right | open, as is "one log, one empty disk, one old copy" |
| Ask only under a mount point that is known to be bare | right | open for each disk that no table names, and for a directory that was moved |
| Ask unless each such host shows that it is on the disk that had its log. **Built** | right | closed |

A host shows that by a `standing.json` which has served, or by jobs' files beside a missing `etcd/`; a bare mount point or a dangling link would be there. No host may know a life that the other's disk lacks (`lines.has_lost_its_log`).

**Test.** `tests/cluster/test_lost_disks.py`. `hosts_that_lost_only_etcds_own_folder...` resumes without the flag, as it did.
`the_one_disk_that_is_left...` keeps the flag: its wiped hosts have the same bytes as the unmounted ones of `resume_asks_before_it_goes_on...`, and its survivor cannot know that it does not lag. So no rule can go on in one and ask in the other.

**Cost.** That flag after most data directories were wiped, also where the last log happens to be whole. Where most logs were removed, a plain `resume` goes on from one that may lag; `status` says so first.
