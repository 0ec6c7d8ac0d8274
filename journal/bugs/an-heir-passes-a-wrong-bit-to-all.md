# A host with a wrong bit in its database passes it to all, if the ledger resumes from it

Status: open.
Cases: none

**Found by** independent testing of the operator's tools (model-run), as a lead from reading the code. The test confirms it: a key is gone.

**Cause.** The others join anew and get the heir's database. It is compared with theirs only while a ledger serves, so damage that came while it was stopped is not seen.

**What is left.** A damaged value fails its own checksum, and the job is reported as unreadable. A damaged key hides its job. The sound databases stay in `etcd.old/`.

**Options, none built.** Comparing the databases before the new line begins settles it only where three answer, and the usual `resume` has two. Two can be told apart only by a checksum over key and value, which is a new format for every value, and then the sound host may have the shorter log.

**Test.** `tests/cluster/test_open_ledger_faults.py`, expected to fail.
