# A lone ledger host with a wrong bit in a key said that the record did not exist

Status: fixed.
Cases: cluster 29

**Found by** a reading of the project's own records (model-run).

**How it showed.** With one real member, one bit of a key was changed in its database while it ran. A read then gave nothing, and no error. After a restart the member served the same answer.

**Cause.** etcd's database has no checksums. Ours cover values, and [the comparison](a-wrong-bit-in-one-database-split-the-ledger.md) needs a second member.

**A wrong guess.** We had written that the damaged entry is never returned, and that a fix needs a second record in every swap. A running member does return it, under the damaged key, since its index is in memory. It was our client that dropped it.

**Fix.** A read fails if it gets a key that it did not ask for. That does not cover a restart, which builds the index from the damaged file. But no key is ever removed, so the keys up to a revision never change. A lone host keeps their checksum in `member/keys.json`, and requires each later key to be in its log. It checks both before every start and every 20 s. A damaged member stays out, and its log gives the choice between a backup and going on without that record.

**Limits.** For up to 20 s a *listing* can show the damaged name, if the damage lies after the listed prefix. A database that is ahead of its log, as in a backup of a running host, begins a new checksum.

**Cost.** One listing of all keys every 20 s, which three hosts already pay for their comparison, and a search of the log's last files if there are new keys. Ledger values are unchanged.

**Tests.** `test_a_lone_member_with_a_damaged_key_gives_no_wrong_answer` in `tests/cluster/test_damage_while_running.py`, and `test_lone_ledgers_keys.py`.
