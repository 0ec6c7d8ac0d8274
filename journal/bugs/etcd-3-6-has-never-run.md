# etcd 3.6 has never run

Status: fixed as far as reading can. `node` refuses the releases that are known to be unsafe. No build of 3.6 was to be had.
Cases: none

[Its settings](../ledger-members.md) and [the step before it](etcd-3-6-needs-a-late-3-5.md) are from reading alone.

conda-forge had nothing after 3.4.16, and Debian's unstable and experimental suites nothing after 3.5.30. A search of Debian also found no package of the Raft library that a build of 3.6 needs.

With Debian's 3.5.30, all 213 tests of 18 files in `tests/cluster` passed, among them those of replacements, resumptions, lost disks, damage and backups.

**What is refused.** The source of etcd's tags v3.6.18 and v3.7.5 was read (model-run). Every flag that we pass exists in both.

| Release | Why `node` refuses it |
|---|---|
| 3.6 before 3.6.6 | It can panic after members were replaced (etcd's issue 20340). |
| 3.7 and later | It lists keys from its index in memory, so our checks for damaged keys would no longer read the disk. |

From 3.5.33 and 3.6.14, etcd ends a TLS handshake after 10 s. [The mend for 499 machines](../raw-taps-on-499-machines.md) lets one take longer, and has not run with such a release.

**Test.** `test_etcd_releases_that_cannot_serve_are_refused` in `tests/cluster/test_etcd_member.py`, with stand-in programs that only print a version.
