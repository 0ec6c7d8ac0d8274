# After a restore under root's umask 027, erased riders were back unannounced

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** No note said that the dataset had gone back, and the repeated erasure stayed pending on every machine.

**Cause.** The restore script leaves an empty folder as its mark. That was root's and unreadable, so the node refused the whole listing, which the leader took for silence.

**Fix.** A node never opens the mark: its name is enough, and `rmdir` removes it. A `chown` in the script would have left the released script broken. The script now also ends with `sync`.

**Test.** `test_a_restores_mark_that_only_root_can_read_is_seen_and_removed` in `tests/cluster/test_operators_steps.py`.

**Cost.** One more system call for each folder that is deleted.
