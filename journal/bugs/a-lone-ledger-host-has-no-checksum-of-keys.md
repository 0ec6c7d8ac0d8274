# A lone ledger host with a wrong bit in a key says that the record does not exist

Status: open.
Cases: cluster 29

**Found by** a reading of the project's own records (model-run).

**How it showed.** With one real member, one bit of a key was changed in its database while it ran. A read then gave nothing, and no error.

**Cause.** etcd's database has no checksums. Ours cover values, and [the comparison](a-wrong-bit-in-one-database-split-the-ledger.md) needs a second member.

**Why it is open.** No fix was built. Putting the key under the value's checksum would not do, since the damaged entry is never returned. It would take a second record of which keys exist and at which revisions, written in every swap, and so a new format. Three ledger hosts do not have this fault, except for the moments after a resume.

**Test.** `test_a_lone_member_with_a_damaged_key_gives_no_wrong_answer` in `tests/cluster/test_damage_while_running.py` is expected to fail.
