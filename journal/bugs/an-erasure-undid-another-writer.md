# `erase` undid another erasure, or a confirmed `--overwrite`

Status: fixed. Cases: connectors-13a, connectors-13b, connectors-13c.

**Found by** independent testing of clients and connectors (model-run). Two erasures both said "removed", and one card stayed. Beside `fit --overwrite`, the earlier fit came back.

**Cause.** `erase` looked for a replacement before it synced its draft, and then set aside whatever was there. Our tests showed the same in S3, where it looked only at its local copy, and for `strip` in place.

**Fix.** A draft that is made from a result names the bytes of the `result.json` that it replaces. On disk they are compared under a lock beside the folder, and again after the rename, for drives without locks. In S3 they are compared when the draft is opened, and the export's own protocol covers the rest. An erasure that loses starts again on the replacement.
Each erasure writes a random mark. Counts would not do: one that removes only a warm start's row changes no count.

**Options not taken.** A lock on the result's own folder leaves with its rename, so a third writer finds no lock. One on the parent folder would hang a script that runs under `flock` of that folder.

**Tests.** tests/cli/test_erase_beside_others.py. **Cost.** A writer that is paused between its two renames holds up others of that result.

**What the fix broke.** An export that was killed while it held the lock left the empty lock file beside the result. The full CI showed it, by `test_a_killed_export_leaves_a_whole_result_in_place_and_nothing_else`. Whoever removes a scratch folder now also removes its result's lock file, unless somebody holds it.
