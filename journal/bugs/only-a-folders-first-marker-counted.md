# Only a folder's first marker counted

Status: fixed.
Cases: none

**Found by** a model that ran nodes as a user who may not write to a local folder. Nothing was lost or wrong.

**How it showed.** The refusal asked for a marker on one machine. A file of that machine was named, and the job stalled on the others, which lacked it. A second marker, which all had, was accepted and changed nothing.
Read-only disks without a file in common could not be used at all.

**Cause.** A node looked only for the first marker in the order of names.

**Fix.** Any of a folder's markers will do.

**Test.** `test_machines_without_a_file_in_common_each_have_a_marker` in `tests/listing/test_local_folders.py`.
