# One S3 request that landed late destroyed or mixed results, and the export ended with 0

Status: fixed.
Cases: clients-1, a later find, and the record of an export that is paused for over 30 minutes

Found by independent testing of the clients (model-run); the paused export was in the project's own journal, and was then shown by independent testing of the operator's tools (model-run).
A gateway answered 504 and the server carried the request out after its repetition. A late DELETE removed the new `result.json`. A node's late first note replaced its second, so a part was left out.
A late PUT, or a client that woke after its claim had expired, put one job's `result.json` over another's factors.

**Cause.** Writes were unconditional and repeated, to keys that were used again: fixed names, one note written twice, and part names that alternated between two first digits. Nothing compared the parts with those that nodes had written.

**Fix.** [Late requests](../late-requests.md) has the design and its options. Each note has a key of its own. Nodes say which files they wrote, and neither a prefix nor a folder is published without them.

**Tests.** `tests/cli/test_late_requests.py` sends every write again after each later export, and lets another export go by before each visible step of one that then wakes or has died. They fail on the old code.
`test_a_result_is_whole_after_any_run_of_failed_exports` cut exports off after 7 to 16 writes, which now all come before anything is visible. It counts visible writes instead, from 0 to 9, with the same assertions.

**On the real programs.** The case's script waits for a PUT of `result.json`, which no longer happens. Its adaptation answers the first attempt of every write with 504, and carries all of them out after each of four exports and two reports.
378 requests landed late and changed nothing, on moto, on SeaweedFS 4.18, and on SeaweedFS with versions.

**Cost.** More small requests, and new names for parts in object storage. A server that ignores `If-Match` on a delete is still exposed to a late delete of `result.json`.
