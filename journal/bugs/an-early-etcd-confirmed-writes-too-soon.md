# An etcd that confirms a write before it is on disk was accepted

Status: fixed. Cases: restore-8.

Found by independent testing of backup and restore (model-run). A lone member of 3.4.16 on a slow disk lost 10 of 10 confirmed cancellations at a crash. The tester traced it to etcd's issue 14370, mended in 3.4.21.

**Fix.** `node` refuses releases before 3.4.21, also with three hosts, since a ledger has one member after `resume`.

**Test.** `tests/cluster/test_etcd_member.py`: `etcd_releases_that_cannot_serve...`. It used to assert that 3.4.16 is accepted.

**Cost.** Those who run such a release must upgrade it first.
