# An export that ended during an outage left its rows in open uploads

Status: fixed.
Cases: none

**Found by** the last recorded check (model-run), with object storage. A job was deleted during its export while the server reset all connections. 20 unfinished uploads kept their data, five of them riders' rows.

**Cause.** The process that cleans up after an export is a new one. Like any client, it took a server that had never answered it for a wrong setting, and gave up at the second try.

**Fix.** It starts from the knowledge that the server exists, and so waits out an outage for the usual ten minutes.

**Cost.** That process can outlive its command by so long.

**Limit.** A node that is killed just after it has begun an upload leaves that one open and empty: 3 of 14 killed exports. The advised lifecycle rule removes it.

**Test.** `test_an_export_that_is_killed_in_an_outage_leaves_nothing` in `tests/cli/test_object_storage.py`.
