# `report --out` to a prefix in object storage hung for ten minutes, and blamed the server

Status: fixed.
Cases: a later find

**Found by** independent testing of the clients and connectors (model-run). An earlier tester had seen it once, and could not repeat it. `b34adea` has it too.

**How it showed.** With any object under `pages/`, `report RESULT --out s3://b/pages/` printed nothing for 600 s on SeaweedFS, and ended with status 4: "the server is busy or away". Every other `--out` takes a prefix, so it is an easy slip.

**Cause.** The slash was dropped, and the name was checked as an object but not as a prefix. SeaweedFS answers 500 to a write at a folder's name, which is repeated like any fault of the server.

**Fix.** A prefix is refused, with a name to use in its place.

**Test.** `test_nothing_else_is_replaced` in `tests/cli/test_object_storage.py`.

**Cost.** One listing for each report.
