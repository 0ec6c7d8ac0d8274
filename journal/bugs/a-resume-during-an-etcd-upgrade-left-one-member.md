# A `resume` in the middle of an upgrade of etcd left the ledger on one disk

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** One host had 3.5.16, and two had 3.4.23. The ledger resumed from the first. The others set their logs aside and could not join, `status` did not say why, and 3.4 could not be put back. Nothing was lost.

**Cause.** The heir runs alone at first, so etcd raises the ledger's version to its own.

**Fix.** Each host reports its release. No line begins, asked or unasked, from an heir whose minor release is above that of a host that answers. `status` and `resume` say to give all hosts one release.
On the real programs both ways then resumed with all jobs: back to 3.4.23, and on to 3.5.16.

**Not taken.** Choosing an heir with the earlier release: its log may be the shorter one.

**What no fix covers.** A host that is down cannot tell its release. If all that answer have the new one, the ledger resumes on it, and that host needs it too before it can join.

**Tests.** `resume_waits_until_the_hosts_have_the_heirs_release_of_etcd` and the one before it, in `tests/cluster/test_lost_disks.py`.

**Cost.** Such a ledger waits for one more step of the operator.
