# Requests to object storage that land late

A request that got a 504, or no answer, may be carried out at any later time: after its repetition, and after the next export. A client that is paused sends all its remaining requests late.
So each write must be harmless whenever it lands.

| Option | Finding |
|---|---|
| Never repeat a write | Any 504 fails the export, and the request may still land after the next one. |
| `If-Match` and `If-None-Match` on every write | ETags follow the content, and the same job exports the same bytes. A late delete of `part-000000` or `previous/hour.parquet` matches the same file written two exports later. A late `If-None-Match` of `result.json` succeeds while the next export has taken its own away. Not built, for those reasons. |
| Everything under a fresh prefix, named by `result.json` | Safe, but it changes the layout that other programs read. |
| **Keys that are written once, uploads that complete once, and conditional deletes of unique contents** | Chosen. |

- **Parts** end with the export's random series, which `result.json` names. No key returns, so a plain delete is safe, and a reader ignores any other series.
- **Fixed names** (`result.json`, `previous/`, `report.html`, the mark, `_SUCCESS`) are multipart uploads of one piece. A second completion does nothing, and an abort fences the first.
  This needs no conditional write, and it is the only fence that S3 offers against a client that wakes.
- **Deletes of fixed names** carry `If-Match`. `result.json` and the mark hold the series, so their contents never return. A report or a file of `previous/` may return byte for byte, so it is first
  overwritten with a tombstone that holds the series.
- **An export stops all others** before it looks at the prefix: it deletes their `open` and aborts every upload that they have noted. A writer notes an upload and then looks for `open`, so one of the two sees the other.
  All drafts are prepared before the first is completed, so a sleeper has nothing left that could work.

The claim stays, though no result depends on it now. Without it two exports could stop each other halfway and leave no `result.json`.

**What remained.** A server that ignores `If-Match` on a delete could lose `result.json` to a late one. [`--overwrite` is now refused there](s3-as-modelled.md). SeaweedFS 4.18 and moto 5.2 obey it. Amazon's own service was not tried.

**The cost.** By the code, a part takes three more requests, and each fixed name about eight where it took one. All are small, and those of one step run side by side.
The releases up to b34adea cannot read or replace a result that this one wrote to object storage: they call it damaged, or refuse the prefix.

**A wrong guess.** We expected an aborted upload's completion to answer 404. moto answers 500, which is repeated as "busy". So before each repetition a writer looks whether its export is still open.
