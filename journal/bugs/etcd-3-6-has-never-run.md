# etcd 3.6 has never run

Status: open. It has no expected failure, since no fault is known, and no build of 3.6 was to be had.
Cases: none

[Its settings](../ledger-members.md) and [the step before it](etcd-3-6-needs-a-late-3-5.md) are from reading alone.

conda-forge had nothing after 3.4.16, and Debian's unstable and experimental suites nothing after 3.5.30. A search of Debian also found no package of the Raft library that a build of 3.6 needs.

With Debian's 3.5.30, all 213 tests of 18 files in `tests/cluster` passed, among them those of replacements, resumptions, lost disks, damage and backups.
