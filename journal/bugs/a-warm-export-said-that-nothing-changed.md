# A warm export said that no component had changed, because two nodes were down

Status: fixed.
Cases: history-6, clients-14, analyst-18

Found by independent testing of the clients and by the check of clients' histories (both model-run). With the two holders of the warm start's rows down, an export ended with 0, without `previous/` and with
`changed_components: []`. The same version gave `[0, 2, 4, 7]` a moment later.

**Cause.** `keep_previous` asked once and returned silently, and an empty list of changes reads as "none".

**Fix.** It waits for those rows as the export does for shards: the recorded holders first, then whoever lists the file, until the stall timeout. In the same function, labels on the job's `--leave-out` lists are dropped,
since they stayed in `previous/` where cards were not the longest mode.

**Tests.** The first three of `tests/cli/test_exports.py`.

**Cost.** A warm job whose earlier rows have lost every copy can no longer be exported with its short modes, as if a shard were lost.
