# A refusal named the node's copy of an uploaded file

Status: fixed.
Cases: a later find

**Found by** independent testing of the latest fixes to jobs (model-run).

**How it showed.** "holds raw timestamps" began with a path inside a node's folder, which the user has never seen.

**Cause.** A node renames the file in errors that it raises. A doubt about the columns travels inside the schema, and is raised later by the coordinator.

**Fix.** The doubt is renamed with the schema's other paths.

**Test.** `tests/cli/test_names_of_uploads.py`.

**Cost.** None.
