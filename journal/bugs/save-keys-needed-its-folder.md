# `verify --save-keys` failed as the manual prints it

Status: fixed.
Cases: none

**Found by** independent testing of the clients (model-run). With `keys/$(hostname)` it ended with status 1 and the name of a hidden folder. e85b66e does the same.

**Cause.** Nothing made `keys/`, and the writer had its own copy of `replacing` without that one's message.

**Fix.** It makes the folder, and writes as the other single files do.

**Test.** `test_keys_are_saved_in_a_new_folder` in `tests/cli/test_weekly_questions.py`.
